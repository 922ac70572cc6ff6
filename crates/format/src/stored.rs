//! Lets a record that is stored as postcard gain a field in a later format.
//!
//! Postcard has no tags, so a reader must know which fields a record has. A field that format 3 added is marked
//! `#[serde(with = "stored::since_3")]`. Within [`in_format`] for an earlier format it takes no bytes, and reads as its
//! default. Serde can't hand a version down to the fields, so the thread holds it for the length of that call.

use std::cell::Cell;

thread_local!(static FORMAT: Cell<u8> = Cell::new(crate::latest()));

/// In the [made-up format](crate::latest) these bytes come before each such field, so most records differ from today's.
const MADE_UP: [u8; 2] = [0xFF; 2];

fn is_made_up(format: u8) -> bool {
    cfg!(debug_assertions) && format > crate::RELEASED
}

/// Reads or writes records as `format` stored them. That is format 2 or later.
pub fn in_format<T>(format: u8, code: impl FnOnce() -> T) -> T {
    let _restore = scopeguard::guard(FORMAT.replace(format), |outer| FORMAT.set(outer));
    code()
}

/// The format of the record that this thread is reading or writing.
pub fn format() -> u8 {
    FORMAT.get()
}

macro_rules! since {
    ($name:ident, $first:literal) => {
        #[doc = concat!("For a field that formats before ", $first, " lack.")]
        pub mod $name {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            /// Writes the field, if the format has it.
            pub fn serialize<S: Serializer>(field: &impl Serialize, out: S) -> Result<S::Ok, S::Error> {
                match super::FORMAT.get() {
                    ..$first => out.serialize_unit(),
                    format if super::is_made_up(format) => (super::MADE_UP, field).serialize(out),
                    _ => field.serialize(out),
                }
            }

            /// Reads the field, if the format has it.
            pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
                from: D,
            ) -> Result<T, D::Error> {
                match super::FORMAT.get() {
                    ..$first => Ok(T::default()),
                    format if super::is_made_up(format) => match Deserialize::deserialize(from)? {
                        (super::MADE_UP, field) => Ok(field),
                        _ => Err(serde::de::Error::custom("the record is of another format")),
                    },
                    _ => T::deserialize(from),
                }
            }
        }
    };
}

since!(since_3, 3);
since!(since_4, 4);
since!(since_5, 5);
since!(since_6, 6);
since!(since_7, 7);

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Record(u8, #[serde(with = "since_3")] Vec<u8>, u8);

    #[test]
    fn an_added_field_takes_no_bytes_in_the_earlier_format() {
        assert_eq!(in_format(2, || postcard::from_bytes(&[7, 9])), Ok(Record(7, Vec::new(), 9)));
        assert_eq!(in_format(2, || postcard::to_stdvec(&Record(7, vec![8], 9))), Ok(vec![7, 9]));
        assert_eq!(postcard::from_bytes(&[7, 1, 8, 9]), Ok(Record(7, vec![8], 9)));
    }
}
