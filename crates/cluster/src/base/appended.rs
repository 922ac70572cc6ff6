//! Adds to a message without a new format.

use serde::{Deserialize, Deserializer, Serialize};

/// The last member of a message, which earlier releases neither send nor read. Postcard ignores the bytes after a message's end,
/// and this is the default if they are missing. So no answer may depend on it.
#[derive(Default, Serialize)]
pub struct Appended<T>(pub T);

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Appended<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(from).unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_format::{decode, encode};

    use super::*;

    #[test]
    fn messages_with_and_without_it_are_understood_both_ways() {
        let (old, new) = (encode(&("text", 7_u32), Vec::new()), encode(&("text", 7_u32, Appended(9_u64)), Vec::new()));
        let read = |message: &[u8]| decode::<(String, u32, Appended<u64>)>(message).map(|it| (it.1, it.2.0)).unwrap();
        let (old, new) = (old.unwrap(), new.unwrap());
        assert_eq!([read(&old), read(&new)], [(7, 0), (7, 9)]);
        assert_eq!(decode::<(String, u32)>(&new), Ok(("text".into(), 7)));
    }
}
