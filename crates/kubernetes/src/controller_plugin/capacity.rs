//! How much a StorageClass can still provision.

use voldrain_api::Node;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Capacity {
    /// The total size of the volumes that fit.
    pub available_bytes: u64,
    pub max_volume_bytes: u64,
}

pub fn compute_capacity(nodes: &[Node], replica_count: usize) -> Capacity {
    divide_free_space(nodes.iter().map(|node| node.placeable_bytes).collect(), replica_count)
}

/// A node holds at most one replica of a volume. So without the `n` emptiest nodes, the others must still
/// hold `replica_count - n` copies of everything.
fn divide_free_space(mut free_bytes: Vec<u64>, replica_count: usize) -> Capacity {
    free_bytes.sort_unstable_by(|left, right| right.cmp(left));
    let Some(&max_volume_bytes) = replica_count.checked_sub(1).and_then(|index| free_bytes.get(index)) else {
        return Capacity::default();
    };
    let bounds = (0..replica_count)
        .map(|count| free_bytes[count..].iter().sum::<u64>() / (replica_count - count) as u64);
    Capacity { available_bytes: bounds.min().unwrap_or_default(), max_volume_bytes }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_empty_node_cannot_hold_every_replica() {
        let divide = |free_bytes: &[u64]| divide_free_space(free_bytes.to_vec(), 3);
        assert_eq!(divide(&[30; 4]), Capacity { available_bytes: 40, max_volume_bytes: 30 });
        assert_eq!(divide(&[1000, 10, 10, 10]), Capacity { available_bytes: 15, max_volume_bytes: 10 });
        assert_eq!(divide(&[1000, 1000]), Capacity::default());
    }
}
