//! A value that can be replaced while others borrow it.

use std::{ops::Deref, sync::OnceLock};

/// It dereferences to the newest value. Older ones are kept, since a request may hold one across any number of waits.
/// So it is only for what a person changes.
pub struct Latest<T> {
    value: T,
    next: OnceLock<Box<Self>>,
}

impl<T> Latest<T> {
    pub fn new(value: T) -> Self {
        Self {
            value,
            next: OnceLock::new(),
        }
    }

    pub fn replace(&self, value: T) {
        let mut link = Box::new(Self::new(value));
        while let Err(refused) = self.newest().next.set(link) {
            link = refused;
        }
    }

    fn newest(&self) -> &Self {
        let mut link = self;
        while let Some(next) = link.next.get() {
            link = next;
        }
        link
    }
}

impl<T> Deref for Latest<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.newest().value
    }
}
