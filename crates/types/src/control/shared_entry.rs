//! An entry that the updates of many nodes share, so that it is built and encoded once.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use voldrain_schema::Schema;

#[derive(Clone)]
pub struct SharedEntry<T>(Arc<(T, OnceLock<Bytes>)>);

impl<T> SharedEntry<T> {
    /// As a `bytes` field, the result has the wire format of an embedded message.
    pub(super) fn encode<S: Schema<T>>(&self) -> Bytes {
        self.0.1.get_or_init(|| S::encode_value(self).into()).clone()
    }
}

impl<T> From<T> for SharedEntry<T> {
    fn from(value: T) -> Self {
        Self(Arc::new((value, OnceLock::new())))
    }
}

impl<T> std::ops::Deref for SharedEntry<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: PartialEq> PartialEq for SharedEntry<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Eq> Eq for SharedEntry<T> {}

impl<T: std::fmt::Debug> std::fmt::Debug for SharedEntry<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        (**self).fmt(formatter)
    }
}
