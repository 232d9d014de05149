//! The packages in this directory compile the sources of a production crate again, with the switches that
//! remove a safeguard. A cargo feature would also reach the daemon in a build of the whole workspace.

fn main() {
    println!("cargo::rustc-cfg=removable_safeguards");
}
