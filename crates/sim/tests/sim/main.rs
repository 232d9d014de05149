//! Simulator tests. They are one binary so that they link once.

mod random;
mod safeguards;
mod scenarios;
mod script;
