//! The dedicated relays of one machine.

use anyhow::{Context, Result, bail};
use tokio::process::Child;

use super::Machine;
use super::messages::RelayOperation;
use super::server_process::spawn_logged;
use crate::process::{build_argv, build_child_command};

impl Machine {
    pub(super) async fn operate_relay(
        &self,
        index: usize,
        operation: RelayOperation,
    ) -> Result<()> {
        let slot =
            self.relays.get(index).with_context(|| format!("relay={index} does not exist"))?;
        let slot = &mut *slot.lock().await;
        let log_path = self.options.get_log_directory().join(format!("relay-{index}.log"));
        let exit_status = slot.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        let unexpected_status = match operation {
            RelayOperation::AwaitExit => {
                slot.child.take().context("the relay does not run")?.wait().await?;
                None
            }
            _ if exit_status.is_some() => exit_status,
            RelayOperation::Start { token } => {
                let launcher = &self.get_controllers()?.launcher;
                let address = launcher.to_listen_address(launcher.network.get_relay_address(index));
                let mut argv = build_argv(["relay", "run", "--listen", &address.to_string()])?;
                argv.push("--data-dir".into());
                argv.push(launcher.directory.join(format!("relay-{index}")).into());
                let mut command = build_child_command(&argv);
                command.env("CEVIEW_TOKEN", token.unwrap_or_default());
                slot.child = Some(spawn_logged(command, &log_path).await?);
                None
            }
            RelayOperation::Stop { is_clean } => slot.stop(is_clean).await?,
            RelayOperation::SetPaused(is_paused) => slot.set_paused(is_paused).map(|()| None)?,
        };
        if let Some(status) = unexpected_status {
            bail!("relay {index} exited: {status}; see {}", log_path.display());
        }
        Ok(())
    }
}
