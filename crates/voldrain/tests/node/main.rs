//! Node processes under a scripted controller.

mod control_stream;
mod data_path;
mod harness;
