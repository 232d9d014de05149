//! A set of identifiers in one sorted vector.
//!
//! Every node has several, each with hundreds of entries, and new identifiers are usually the largest. B-trees took
//! twice the memory, and their cache misses were the largest cost of loading the store.

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SortedSet<T>(Vec<T>);

impl<T> Default for SortedSet<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Ord> SortedSet<T> {
    pub fn insert(&mut self, value: T) {
        if self.0.last().is_none_or(|last| *last < value) {
            self.0.push(value);
        } else if let Err(index) = self.0.binary_search(&value) {
            self.0.insert(index, value);
        }
    }

    pub fn remove(&mut self, value: &T) {
        if let Ok(index) = self.0.binary_search(value) {
            self.0.remove(index);
        }
    }

    pub fn contains(&self, value: &T) -> bool {
        self.0.binary_search(value).is_ok()
    }
}

impl<T> std::ops::Deref for SortedSet<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T> IntoIterator for SortedSet<T> {
    type Item = T;
    type IntoIter = std::vec::IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'a, T> IntoIterator for &'a SortedSet<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_stay_sorted_and_distinct() {
        let mut set = SortedSet::default();
        [5, 9, 9, 1, 7, 5].into_iter().for_each(|value| set.insert(value));
        [7, 8].iter().for_each(|value| set.remove(value));
        assert_eq!(*set, [1, 5, 9]);
        assert!(set.contains(&5) && !set.contains(&7));
    }
}
