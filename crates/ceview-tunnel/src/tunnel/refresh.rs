//! Lets a tunnel find out what has changed since it last ran.

use super::{Refusal, Tunnel, TunnelContext};

/// A change that concerns every tunnel of a node.
#[derive(Clone, Copy)]
pub(crate) enum LocalChange {
    Keys,
    Address,
    ForwardingStopped,
    FencingToken,
}

/// Indexed by [`LocalChange`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct ChangeCounts([u32; 4]);

impl ChangeCounts {
    pub fn has_stopped_since(&self, earlier: &Self) -> bool {
        let index = LocalChange::ForwardingStopped as usize;
        self.0[index] != earlier.0[index]
    }

    pub fn record_change(&mut self, change: LocalChange) {
        self.0[change as usize] = self.0[change as usize].wrapping_add(1);
    }
}

impl Tunnel {
    pub fn mark_remote_keys_changed(&mut self) {
        self.has_new_remote_keys = true;
    }

    /// Must precede every other use of the tunnel. It is cheap when nothing has changed.
    pub fn refresh(&mut self, context: &mut TunnelContext<'_, '_>) {
        let version = context.peer.endpoints.version;
        if self.endpoints_version.replace(version) != Some(version) {
            self.apply_fence(context);
        }
        let current = context.shared.change_counts;
        if self.change_counts == current && !self.has_new_remote_keys {
            return;
        }
        let previous = std::mem::replace(&mut self.change_counts, current);
        let has_changed =
            |change: LocalChange| previous.0[change as usize] != current.0[change as usize];
        if has_changed(LocalChange::ForwardingStopped) {
            self.close(context.shared);
        }
        let has_new_keys =
            std::mem::take(&mut self.has_new_remote_keys) || has_changed(LocalChange::Keys);
        if has_new_keys {
            self.handle_keys_change(context);
        }
        if has_new_keys || has_changed(LocalChange::FencingToken) {
            self.refusal.take_if(|refusal| *refusal == Refusal::Fenced);
        }
        if has_changed(LocalChange::Address) {
            self.handle_path_change(context.node.now);
        }
        self.needs_poll = true;
    }
}
