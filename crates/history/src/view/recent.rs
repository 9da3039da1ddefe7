//! A small cache of what was read from copies of sealed segments.

use std::collections::VecDeque;
use std::sync::Arc;

use kedge_store::SegmentName;
use parking_lot::Mutex;

use super::Stocked;
use crate::Error;

/// The last few things read, most recently used last.
pub(super) struct Recent<T> {
    items: Mutex<VecDeque<(Stocked, Arc<T>)>>,
    capacity: usize,
}

impl<T> Recent<T> {
    pub fn new(capacity: usize) -> Self {
        Recent {
            items: Mutex::default(),
            capacity,
        }
    }

    pub fn get(
        &self,
        holding: &Stocked,
        read: impl FnOnce() -> Result<T, Error>,
    ) -> Result<Arc<T>, Error> {
        {
            let mut items = self.items.lock();
            let place = items
                .iter()
                .rposition(|(other, _)| holding.copy.is(&other.copy));
            if let Some((holding, item)) = place.and_then(|place| items.remove(place)) {
                items.push_back((holding, item.clone()));
                return Ok(item);
            }
        }
        let item = Arc::new(read()?);
        let mut items = self.items.lock();
        if items.len() == self.capacity {
            items.pop_front();
        }
        items.push_back((holding.clone(), item.clone()));
        Ok(item)
    }

    pub fn forget(&self, name: SegmentName) {
        self.items
            .lock()
            .retain(|(holding, _)| holding.copy.file.name != name);
    }
}
