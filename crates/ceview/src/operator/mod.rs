//! What the operator subcommands share: reading input files, submitting, waiting and rendering.

pub mod change_text;
pub mod confirmation;
pub mod format;
pub mod input;
pub mod membership_cache;
pub mod merged_file;
pub mod mesh_formats;
pub mod old_addresses_text;
pub mod output_file;
pub mod policy_cache;
pub mod preview_text;
pub mod stage_text;
pub mod submit;
pub mod usage_text;
pub mod wait;
