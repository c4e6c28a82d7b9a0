//! Implements [`ObjectStore`] on a store of the `object_store` crate.

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{GetOptions, GetRange, ObjectStoreExt};

use crate::{Error, Listed, ObjectStore, Part};

pub(super) struct Adapter<S>(pub S);

/// A service has refused a read because it has too much to do.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
#[cfg_attr(not(feature = "s3"), allow(dead_code))]
pub(super) struct Busy(pub String);

fn is_busy(error: &(dyn std::error::Error + 'static)) -> bool {
    std::iter::successors(Some(error), |it| it.source()).any(|it| it.is::<Busy>())
}

#[async_trait]
impl<S: object_store::ObjectStore> ObjectStore for Adapter<S> {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.0.put(&name.into(), bytes.into()).await.map(drop).map_err(Error::unavailable)
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let path = name.into();
        let range = match &part {
            Part::Range(range) => GetRange::Bounded(range.clone()),
            Part::Last(bytes) => GetRange::Suffix(*bytes),
        };
        let options = GetOptions { range: Some(range), ..GetOptions::default() };
        match async { self.0.get_opts(&path, options).await?.bytes().await }.await {
            Ok(bytes) => Ok(bytes),
            Err(object_store::Error::NotFound { .. }) => {
                Err(Error::Missing { object: name.to_owned() })
            }
            Err(error) if is_busy(&error) => Err(Error::unavailable(error)),
            // A range past the end fails in the same way as an outage, but retrying would not help.
            Err(error) => match self.0.head(&path).await {
                Ok(object) if part.within(object.size).is_empty() => Ok(Bytes::new()),
                _ => Err(Error::unavailable(error)),
            },
        }
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        let listing = self.0.list_with_delimiter(None).await.map_err(Error::unavailable)?;
        let objects = listing.objects.into_iter();
        Ok(objects.map(|o| Listed { name: o.location.to_string(), bytes: o.size }).collect())
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        match self.0.delete(&name.into()).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(Error::unavailable(error)),
        }
    }
}
