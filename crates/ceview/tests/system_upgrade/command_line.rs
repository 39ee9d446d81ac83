//! The command line and the controllers run different releases.

use rustix::process::Signal;

use super::support::{send_signal, wait_until};
use super::{Deployment, PreviousRelease, test_each_release};

fn a_filter_that_the_controllers_lack_is_refused(previous_release: PreviousRelease) {
    let deployment = Deployment::start(previous_release);
    for line in ["node list --site north", "node confirm-down --site north", "audit --actor admin"]
    {
        deployment.assert_refused(line, "lacks the parameter");
    }
    wait_until(|| deployment.run_current("node list --tag node"), |it| it.contains("scanner"));
}

fn a_write_that_one_controller_cannot_parse_is_in_doubt_while_another_is_silent(
    previous_release: PreviousRelease,
) {
    let deployment = Deployment::start(previous_release);
    let arguments = ["token", "create", "--tag", "job", "--ephemeral"];
    assert_eq!(deployment.cluster.run_command(&arguments).status.code(), Some(1));

    // The first controller could run a later release, and accept the request when it resumes.
    send_signal(deployment.controllers[0].process.as_ref().unwrap().id(), Signal::STOP);
    let output = deployment.cluster.run_command(&[&arguments[..], &["--timeout=3s"]].concat());

    assert_eq!(output.status.code(), Some(3), "{output:?}");
}

test_each_release! {
    a_filter_that_the_controllers_lack_is_refused,
    a_write_that_one_controller_cannot_parse_is_in_doubt_while_another_is_silent,
}
