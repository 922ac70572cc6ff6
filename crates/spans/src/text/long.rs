//! Finds a piece's long tokens several times faster than splitting it would.

use super::block::{Block, WIDTH};
use super::{Mode, Tokenizer, decode, strings};

/// Normalising and folding make a character at most so many times as long.
const GROWTH: usize = 3;

impl Tokenizer {
    /// Calls `each` with the tokens of a piece that have over `len` bytes. It may leave out one that was written with no ASCII letter or digit.
    pub fn long_tokens(&mut self, piece: &str, mode: Mode, len: usize, each: &mut dyn FnMut(&[u8])) {
        let Tokenizer { decoder, splitter, decoded } = self;
        let text = match mode {
            Mode::NUMBERS => return,
            Mode::STRINGS => return strings(piece).for_each(|(value, mode)| self.long_tokens(value, mode, len, each)),
            _ if decode::is_verbatim(piece, mode) => piece,
            _ => {
                decoded.clear();
                decoder.decode(piece, mode, decoded);
                decoded
            }
        };
        let least = if text.is_ascii() { len + 1 } else { len / GROWTH + 1 };
        runs(text.as_bytes(), least, |start, end| {
            let run = &text[start..end];
            if (run.len() > len || !run.is_ascii()) && run.bytes().any(|byte| byte.is_ascii_alphanumeric()) {
                // The separator before it may compose with a mark.
                splitter.batches(&text[start.saturating_sub(1)..end], &mut |tokens| {
                    tokens.iter().filter(|token| token.bytes.len() > len).for_each(|token| each(token.bytes));
                });
            }
        });
    }
}

/// Calls `each` with the start and end of every run of at least so many [word bytes](Block::word_bytes).
#[inline]
fn runs(bytes: &[u8], least: usize, mut each: impl FnMut(usize, usize)) {
    if bytes.len() < least {
        return;
    }
    let mut start = 0;
    for base in (0..=bytes.len()).step_by(WIDTH) {
        let mask = Block::load(bytes, base).word_bytes();
        if mask == u64::MAX {
            continue;
        }
        let (first_end, last_len) = (mask.trailing_ones() as usize, mask.leading_ones() as usize);
        if base + first_end - start >= least {
            each(start, base + first_end);
        }
        start = base + WIDTH - last_len;
        // The bits that start so many of the runs in between.
        let inner = mask & u64::MAX << first_end & u64::MAX >> last_len;
        let (mut long, mut len) = (inner, 1);
        while len < least && long != 0 {
            let step = len.min(least - len);
            (long, len) = (long & long >> step, len + step);
        }
        while long != 0 {
            let from = long.trailing_zeros();
            let to = from + (inner >> from).trailing_ones();
            each(base + from as usize, base + to as usize);
            long &= u64::MAX << to;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;

    #[test]
    fn no_character_grows_more_than_is_allowed_for() {
        let mut tokenizer = Tokenizer::new();
        for c in '\u{80}'..=char::MAX {
            let tokens = tokenizer.words(&format!("0{c}"), Mode::PLAIN);
            assert!(tokens[0].len() <= 1 + GROWTH * c.len_utf8(), "{c:?}");
        }
    }

    proptest! {
        #[test]
        fn they_are_the_long_ones_among_all_tokens(
            parts in vec(select(&["a", "Bc9", "0123456789abcdef", " ", "_", "aΐΐΐΐ", "é1", "中", "\\n", "\x1b[0m"][..]), 0..80),
            mode in select(vec![Mode::PLAIN, Mode::of_whole("[\"")]),
            len in 5..40_usize,
        ) {
            let (mut tokenizer, text, mut long) = (Tokenizer::new(), parts.concat(), Vec::new());
            tokenizer.long_tokens(&text, mode, len, &mut |token| long.push(String::from_utf8_lossy(token).into_owned()));
            let mut all = tokenizer.words(&text, mode);
            all.retain(|token| token.len() > len);
            prop_assert_eq!(long, all);
        }
    }
}
