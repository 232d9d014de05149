//! Backs a model of a volume up into a directory, and reads it back.

mod damage;
mod deletion;
mod fixture;
mod owners;
mod released;
mod uploads;
