//! Makes the [windows](crate::volume::window) of a segment's shared text.

use super::classes::Classes;
use super::held::Held;
use super::shared::Shared;
use crate::budget::{Claim, Pace, sort};
use crate::threshold::Threshold;
use crate::volume::cipher::Cipher;
use crate::volume::key::{Key, Tier};
use crate::volume::vocabulary::{FIRST_HEAVY, LONGEST};
use crate::volume::window::{Place, Printer, Window};
use crate::{Io, Result};

/// A window that is at more places outside shared text does not list them.
const MOST_OTHERS: Threshold = Threshold::new(16, 1);

/// There is a key for each id that stands for one word.
pub(super) async fn add_windows<I: Io>(
    shared: &Shared<'_, I>,
    (classes, keys): (&Classes<'_, I>, &[Key]),
    cipher: &Cipher,
    held: &mut Held<'_, I>,
) -> Result<()> {
    let (printer, mut claim, mut pace) = (Printer::new(cipher), Claim::empty(classes.io), Pace::default());
    let head_at = |position| classes.window(position).map(|window| Key::links(&window).at(Tier::Window).head);
    let mut places = Vec::new();
    for (first, words) in shared.stretches() {
        // Of the text up to each of the last few words.
        let (mut prints, mut through, mut unlinked) = ([0; LONGEST], 0, 0);
        claim.reserve(&mut places, words.len())?;
        for (at, &word) in words.iter().enumerate() {
            let id = classes.id(first as usize + at);
            through = printer.extend(through, if id >= FIRST_HEAVY { keys[usize::from(id)] } else { word });
            let (position, before) = (first + at as u32, std::mem::replace(&mut prints[at % LONGEST], through));
            unlinked = if shared.is_linked(position) { 0 } else { (unlinked + 1).min(LONGEST as u8) };
            let head = head_at(position).filter(|_| at + 1 >= LONGEST);
            places.extend(head.map(|head| (head, Place { position, before, through, unlinked })));
            pace.spent(50).await;
        }
    }
    sort(&mut places).await;

    // Under each window's first place: how many others it has.
    claim.grow(places.len())?;
    let (mut counts, mut others, most) = (vec![0u8; places.len()], Vec::new(), MOST_OTHERS.get() as u8);
    let note = |position| {
        let Some(head) = head_at(position) else { return Ok(()) };
        let at = places.partition_point(|&(other, _)| other < head);
        let is_placed = || places.binary_search_by_key(&(head, position), |(head, it)| (*head, it.position)).is_ok();
        if places.get(at).is_some_and(|&(other, _)| other == head) && counts[at] <= most && !is_placed() {
            counts[at] += 1;
            claim.reserve(&mut others, 1)?;
            others.push((at as u32, position));
        }
        Ok(())
    };
    classes.visit_like(places.iter().map(|(_, place)| place.position), note).await?;
    sort(&mut others).await;

    let (mut first, mut others, mut cell) = (0, &others[..], Vec::new());
    for same in places.chunk_by(|a, b| a.0 == b.0) {
        let own = others.split_off(..counts[first].into()).unwrap_or_default();
        let own = (counts[first] <= most).then(|| Vec::from_iter(own.iter().map(|&(_, position)| position)));
        let key = Key { head: same[0].0, check: 0 };
        cell.clear();
        Window::write(same.iter().map(|&(_, place)| place), own.as_deref(), &mut cell);
        cipher.apply(key, &mut cell);
        held.add((key, &cell))?;
        first += same.len();
        pace.spent(200 + 20 * same.len()).await;
    }
    Ok(())
}
