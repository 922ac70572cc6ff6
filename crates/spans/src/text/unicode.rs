//! Character classes, normalisation and case folding, all from one pinned release of the ICU data.

use std::borrow::Cow;

use icu_casemap::CaseMapperBorrowed;
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup};
use icu_properties::{CodePointMapData, CodePointMapDataBorrowed};

pub(super) static NFC: ComposingNormalizerBorrowed<'static> = ComposingNormalizerBorrowed::new_nfc();
static CASE: CaseMapperBorrowed<'static> = CaseMapperBorrowed::new();
static CATEGORY: CodePointMapDataBorrowed<'static, GeneralCategory> = CodePointMapData::new();

const IN_TOKENS: GeneralCategoryGroup =
    GeneralCategoryGroup::Letter.union(GeneralCategoryGroup::Number).union(GeneralCategoryGroup::Mark);

/// A character's part in a token.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Separator,
    /// Joins its neighbours of the same class.
    Word,
    /// A token by itself.
    Alone,
}

#[inline]
pub(super) fn class(c: char) -> Class {
    // Variation selectors and the keycap are marks, but they belong to an emoji and not to the word after it.
    if !IN_TOKENS.contains(CATEGORY.get(c)) || matches!(c, '\u{FE00}'..='\u{FE0F}' | '\u{20E3}') {
        Class::Separator
    } else if in_unspaced_script(c) {
        Class::Alone
    } else {
        Class::Word
    }
}

/// Whether it makes one token with its neighbours of the same kind.
pub(crate) fn joins_words(c: char) -> bool {
    class(c) == Class::Word
}

/// Whether it is a letter that normalisation neither changes nor joins to the character before it.
pub(crate) fn is_stable_letter(c: char) -> bool {
    GeneralCategoryGroup::Letter.contains(CATEGORY.get(c))
        && c <= '\u{ffff}'
        && !matches!(c, '\u{1100}'..='\u{11ff}')
        && NFC.is_normalized(c.encode_utf8(&mut [0; 4]))
}

/// Folds case. Unicode folds `İ` to `i` and a combining dot, which no one types, so that dot is dropped.
pub(super) fn fold(word: &str) -> Cow<'_, str> {
    if word.chars().all(is_folded) {
        return word.into();
    }
    let folded = CASE.fold_string(word);
    if folded.contains('\u{307}') { folded.replace("i\u{307}", "i").into() } else { folded }
}

/// Common characters that folding leaves alone, which is quicker to see than to look up.
#[inline]
fn is_folded(c: char) -> bool {
    matches!(c, '0'..='9' | 'a'..='z' | 'à'..='ÿ' | 'а'..='џ')
}

/// Common characters that normalisation leaves alone among each other, which is quicker to see than to look up.
#[inline]
pub(super) fn is_inert(c: char) -> bool {
    matches!(u32::from(c), 0..0x300 | 0x400..=0x45F | 0x3001 | 0x3002 | 0x4E00..=0x9FFF | 0xFF0C)
}

/// Whether the text before `c` has no bearing on the tokens from `c` on. The letters of these scripts are tokens by
/// themselves, and normalisation never joins one to, or moves it past, what stands before it.
#[inline]
pub(crate) fn starts_afresh(c: char) -> bool {
    in_unspaced_script(c) && CATEGORY.get(c) == GeneralCategory::OtherLetter
}

#[inline]
fn in_unspaced_script(c: char) -> bool {
    matches!(
        u32::from(c),
        0x0E00..=0x0EFF // Thai and Lao
        | 0x1000..=0x109F // Myanmar
        | 0x1780..=0x17FF // Khmer
        | 0x3005..=0x3007 // CJK marks
        | 0x3040..=0x30FF // kana
        | 0x3400..=0x9FFF // Han
        | 0xAC00..=0xD7AF // Hangul syllables
        | 0xF900..=0xFAFF // Han compatibility
        | 0xFF66..=0xFF9F // half-width kana
        | 0x20000..=0x3FFFF // more Han
    )
}

#[cfg(test)]
mod tests {
    use icu_normalizer::properties::{CanonicalDecompositionBorrowed, Decomposed};
    use icu_properties::props::CanonicalCombiningClass;

    use super::*;

    #[test]
    fn characters_that_skip_folding_are_folded() {
        let all = String::from_iter(('\0'..=char::MAX).filter(|&c| is_folded(c)));
        assert_eq!(CASE.fold_string(&all), all);
    }

    #[test]
    fn inert_characters_are_normal_and_join_nothing_before_them() {
        let inert = || ('\0'..=char::MAX).filter(|&c| is_inert(c));
        let classes = CodePointMapData::<CanonicalCombiningClass>::new();
        for c in inert() {
            assert!(NFC.is_normalized(c.encode_utf8(&mut [0; 4])), "{c:?}");
            assert_eq!(classes.get(c), CanonicalCombiningClass::NotReordered, "{c:?}");
        }
        // Whatever can join a character before it is the second half of some character's decomposition.
        for c in '\0'..=char::MAX {
            let halves = CanonicalDecompositionBorrowed::new().decompose(c);
            assert!(!matches!(halves, Decomposed::Expansion(_, second) if is_inert(second)), "{c:?}");
        }
    }
}
