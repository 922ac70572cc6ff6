//! Plays a scenario in a cluster whose format has not been raised.

use std::{env, process::Command, thread};

const VARIABLE: &str = "TIDEWRACK_TEST_LATEST_FORMAT";

/// All tests of a process share the format, so this runs the calling test again in a process of its own. A panic there is one here.
pub fn in_format_5(scenario: impl FnOnce()) {
    if env::var_os(VARIABLE).is_some() {
        assert_eq!(tidewrack_format::latest(), 5, "only a debug build plays another format");
        return scenario();
    }
    let mut test = Command::new(env::current_exe().unwrap());
    test.args(["--exact", "--nocapture", thread::current().name().unwrap()]).env(VARIABLE, "5");
    let output = test.output().unwrap();
    let [printed, panics] = [output.stdout, output.stderr].map(|text| String::from_utf8_lossy(&text).into_owned());
    println!("{printed}");
    assert!(printed.contains(" 1 passed;") && !panics.contains("panicked at"), "in format 5: {panics}");
}
