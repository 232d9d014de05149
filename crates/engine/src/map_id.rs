//! The key by which the cache and the maps refer to a map.

/// Identifies a map within a store. A replica's id would not do: a map outlives its replica until its
/// blocks are freed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MapId(pub u64);
