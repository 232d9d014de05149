//! Target and replica state machines.
