//! Passes `layout.ld` to the linker of a release build.

use std::env::var;

/// These linkers reject the script's `INSERT` command. LLD and GNU ld accept it.
const UNSUPPORTED_LINKERS: [&str; 4] = ["gold", "mold", "wild", "zig"];

fn main() {
    println!("cargo::rerun-if-changed=layout.ld");
    let linker_settings = ["CARGO_ENCODED_RUSTFLAGS", "RUSTC_LINKER", "MOLD_PATH"].map(var);
    let is_unsupported =
        |setting: &String| UNSUPPORTED_LINKERS.iter().any(|it| setting.contains(it));
    if var("PROFILE").is_ok_and(|profile| profile == "release")
        && !linker_settings.iter().flatten().any(is_unsupported)
    {
        println!("cargo::rustc-link-arg-bins=-T{}/layout.ld", env!("CARGO_MANIFEST_DIR"));
    }
}
