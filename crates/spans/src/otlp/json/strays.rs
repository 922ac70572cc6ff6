//! Counts the spans and log records that are in no list of them, and so can only be known by their members. A label may have some
//! of those too, so it takes more of them where a label is likelier.

const SPAN_ID: u16 = 1;
const TRACE_ID: u16 = 2;
const BODY: u16 = 4;
/// Any other that only a log record has.
const OF_RECORD: u16 = 8;
const ATTRIBUTES: u16 = 16;
const START: u16 = 32;
const TIME: u16 = 64;
/// It has the list that its place calls for, and so is a request or a group.
const LIST: u16 = 128;
const NAME: u16 = 256;
/// One that a span has, and a link lacks.
const OF_SPAN: u16 = 512;

/// What a member's name says of its object, whatever its case and underscores, and with what weight.
const CLUES: [(&str, u16, u8); 15] = [
    ("spanid", SPAN_ID, PROOF),
    ("traceid", TRACE_ID, 2),
    ("body", BODY, 2),
    ("severitynumber", OF_RECORD, 2),
    ("severitytext", OF_RECORD, 2),
    ("observedtimeunixnano", OF_RECORD | TIME, 2),
    ("eventname", OF_RECORD, 2),
    // A metric's data point has these.
    ("timeunixnano", TIME, 1),
    ("attributes", ATTRIBUTES, 1),
    ("starttimeunixnano", START | TIME, 0),
    ("endtimeunixnano", OF_SPAN | TIME, 0),
    ("starttime", TIME, 0),
    ("name", NAME, 0),
    ("kind", OF_SPAN, 0),
    ("events", OF_SPAN, 0),
];
const PROOF: u8 = 3;
/// The ids under these only refer to spans.
const REFERENCES: [&str; 3] = ["links", "exemplars", "parent"];

fn is_spelt(name: &[u8], plain: &str) -> bool {
    name.iter().filter(|&&byte| byte != b'_').map(u8::to_ascii_lowercase).eq(plain.bytes())
}

/// Where an object stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// It is a span or log record in its list.
    Item,
    /// It is inside one of those.
    InItem,
    /// It is a span's event, which keeps no body.
    Event,
    /// It is a span's link, which may say when its target started.
    Link,
    /// It is in some other list, or in an object that is.
    Listed,
    Alone,
}

/// An open object that has shown clues.
struct Suspect {
    depth: usize,
    place: Place,
    clues: u16,
    weight: u8,
}

impl Suspect {
    fn has(&self, clues: u16) -> bool {
        self.clues & clues == clues
    }

    /// Whether it has more of one than a label would, though it has no time.
    fn is_more_than_label(&self) -> bool {
        self.has(BODY | OF_RECORD) || self.has(SPAN_ID | TRACE_ID | NAME) && (self.has(ATTRIBUTES) || self.has(OF_SPAN))
    }

    /// Whether it is one, wherever it stands.
    fn is_complete(&self) -> bool {
        let has = |clues| self.has(clues);
        match self.place {
            Place::Item => false,
            // Links and events have some of the members.
            Place::InItem => has(SPAN_ID | START) || has(BODY | TIME) || has(BODY | OF_RECORD),
            Place::Event => has(SPAN_ID | START) || has(BODY),
            Place::Link => has(SPAN_ID | START) && (has(NAME) || has(OF_SPAN)) || has(BODY),
            Place::Listed | Place::Alone => self.weight >= PROOF && has(TIME),
        }
    }
}

/// A depth is the number of open objects and arrays.
#[derive(Default)]
pub(super) struct Strays {
    certain: u64,
    /// Those that are labels if the document is a request,
    doubtful: u64,
    /// as its list of either signal shows.
    is_request: bool,
    suspects: Vec<Suspect>,
    /// The depth of the object that has been counted, while it is open.
    counted: Option<usize>,
    /// That of the object whose present member holds nothing to count.
    excused: Option<usize>,
    /// Whether the document's present member is a reference.
    is_in_reference: bool,
}

impl Strays {
    pub fn count(&self) -> u64 {
        self.certain + if self.is_request { 0 } else { self.doubtful }
    }

    /// Comes first for each member of an object.
    pub fn next_member(&mut self, depth: usize) {
        self.excused.take_if(|excused| *excused == depth);
        self.is_in_reference &= depth > 1;
    }

    /// Comes for each member that may be a clue.
    pub fn meet(&mut self, depth: usize, name: &[u8], place: impl FnOnce() -> Place) {
        if self.counted.is_some() || self.is_excused() {
            return;
        }
        if let Some(&(_, clues, weight)) = CLUES.iter().find(|(clue, ..)| is_spelt(name, clue)) {
            self.note(depth, if self.is_in_reference { Place::InItem } else { place() }, clues, weight);
        } else if REFERENCES.iter().any(|reference| is_spelt(name, reference)) {
            // A whole span there is in no other that refers to it.
            if depth == 1 { self.is_in_reference = true } else { self.excuse(depth) }
        }
    }

    /// The member just met is a list of resources, scopes, spans or log records, in its right place.
    pub fn meet_list(&mut self, depth: usize) {
        self.is_request = true;
        self.note(depth, Place::Alone, LIST, 0);
    }

    fn note(&mut self, depth: usize, place: Place, clues: u16, weight: u8) {
        let earlier = self.suspects.pop_if(|it| it.depth == depth).map_or((0, 0), |it| (it.clues, it.weight));
        let suspect = Suspect { depth, place, clues: earlier.0 | clues, weight: earlier.1.saturating_add(weight) };
        if suspect.is_complete() {
            (self.certain, self.counted) = (self.certain + 1, Some(depth));
        } else {
            self.suspects.push(suspect);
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
        let suspect = self.suspects.pop_if(|it| it.depth == depth);
        if let Some(suspect) = suspect.filter(|it| it.weight >= PROOF && !it.has(LIST)) {
            match suspect.place {
                Place::Listed if suspect.clues & !(NAME | OF_SPAN) != TRACE_ID | ATTRIBUTES => self.certain += 1,
                Place::Alone if suspect.is_more_than_label() => self.certain += 1,
                Place::Listed | Place::Alone => self.doubtful += 1,
                Place::Item | Place::InItem | Place::Event | Place::Link => {}
            }
        }
        self.counted.take_if(|counted| *counted == depth);
        self.excused.take_if(|excused| *excused == depth);
    }
}
