//! Counts the spans and log records that are in no list of them, and so can only be known by their members.

/// How much a member's name says that its object is one, whatever its case and underscores. A metric's data point has the last two.
const CLUES: [(&str, u8); 9] = [
    ("spanid", PROOF),
    ("traceid", 2),
    ("body", 2),
    ("severitynumber", 2),
    ("severitytext", 2),
    ("observedtimeunixnano", 2),
    ("eventname", 2),
    ("timeunixnano", 1),
    ("attributes", 1),
];
const PROOF: u8 = 3;
/// The ids under these only refer to spans.
const REFERENCES: [&str; 3] = ["links", "exemplars", "parent"];

fn is_spelt(name: &[u8], plain: &str) -> bool {
    name.iter().filter(|&&byte| byte != b'_').map(u8::to_ascii_lowercase).eq(plain.bytes())
}

/// A depth is the number of open objects and arrays.
#[derive(Default)]
pub(super) struct Strays {
    pub count: u64,
    /// The open objects that have shown clues: the depth of each, and their weight.
    suspects: Vec<(usize, u8)>,
    /// The depth of the object that has been counted, while it is open.
    counted: Option<usize>,
    /// That of the object whose present member holds nothing to count.
    excused: Option<usize>,
}

impl Strays {
    /// Comes for each member of an object that is outside any known span or log record.
    pub fn meet(&mut self, depth: usize, name: &[u8]) {
        self.excused.take_if(|excused| *excused == depth);
        if self.counted.is_some() || self.is_excused() {
            return;
        }
        if let Some(&(_, weight)) = CLUES.iter().find(|(clue, _)| is_spelt(name, clue)) {
            match weight + self.suspects.pop_if(|(at, _)| *at == depth).map_or(0, |(_, earlier)| earlier) {
                PROOF.. => (self.count, self.counted) = (self.count + 1, Some(depth)),
                weight => self.suspects.push((depth, weight)),
            }
        } else if REFERENCES.iter().any(|reference| is_spelt(name, reference)) {
            self.excuse(depth);
        }
    }

    /// Passes over the value of the member just met.
    pub fn excuse(&mut self, depth: usize) {
        self.excused.get_or_insert(depth);
    }

    pub fn is_excused(&self) -> bool {
        self.excused.is_some()
    }

    /// The object at this depth has ended.
    pub fn leave(&mut self, depth: usize) {
        self.suspects.pop_if(|(at, _)| *at == depth);
        self.counted.take_if(|counted| *counted == depth);
        self.excused.take_if(|excused| *excused == depth);
    }
}
