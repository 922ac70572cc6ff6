//! The query language: what it accepts, what it refuses, and that no input breaks it.

use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::{Fields, Query, QueryError, Test};
use tidewrack_spans::text::{Mode, Number, Tokenizer};

fn understood(text: &str) -> String {
    Query::parse(text).map_or_else(|error| format!("error: {error}"), |query| query.to_string())
}

#[test]
fn queries_parse_as_documented() {
    let check = |text: &str, expected: &str| assert_eq!(understood(text), expected, "{text}");
    check(" \u{3000}\x1c", "");
    check("Timeout", "timeout");
    check("std::io::Error http://a/b -1 a~b c:", r#""std io error" AND "http a b" AND 1 AND "a b" AND c"#);
    check(r#"a"b c"(d)"#, r#"a AND "b c" AND d"#);
    check("a OR b c NOT d AND e", "a OR (b AND c AND NOT d AND e)");
    check("NOT (a OR b) not or", "NOT (a OR b) AND not AND or");
    check(r#""say \"hi\"""#, r#""say hi""#);
    check(r#"@out.value:"C:\new""#, r#"@out.value:"c new" OR @out.value:"c ew""#);
    check(r#""\n""#, "n");
    check(r#"@name:AND @:x "time*""#, "@name:and AND x AND time");
    check(
        "“no such” „file or“ @f:”directory” it“s İptal",
        r#""no such" AND "file or" AND @f:directory AND "it s" AND iptal"#,
    );
    check(
        r#"@"guid:request-id":abc @"a \"b\\":"c d" @"plain":e"#,
        r#"@"guid:request-id":abc AND @"a \"b\\":"c d" AND @plain:e"#,
    );
    check(
        r#"@m:="GPT \"4\" \n" @m:=“a b” @n:=-5.0 @p:=a* @e:="""#,
        r#"@m:="GPT \"4\" \\n" AND @m:="a b" AND @n:=-5.0 AND @p:=a* AND @e:="""#,
    );
    check(r#"Time* sql/Compil* (@f:a.b.ßs*) a\nbcd*"#, "time* AND sql_compil* AND @f:a_b_sss* AND (a_nbcd* OR a_bcd*)");
    check(r#"@n:>500 @n:<=0.25 @n:>="-5" @n:<1E3"#, "@n:>500 AND @n:<=0.25 AND @n:>=-5 AND @n:<1E3");
    check("a TRACE(b OR c)NOT TRACE((d)) xTRACE(e)", "a AND TRACE(b OR c) AND NOT TRACE(d) AND xtrace AND e");
    check("@html:<div> <b> /usr/bin/ [x] TRACE (a)", r#"@html:div AND b AND "usr bin" AND x AND trace AND a"#);
}

#[test]
fn queries_that_would_mislead_are_refused_with_their_cause() {
    let check = |text: &str, cause: &str| assert!(understood(text).contains(cause), "{text}: {}", understood(text));
    ["\"a", r#""a\""#, "@f:\"a", "@f:=\"a", "@\"f:a", "“a b", "a ”"]
        .iter()
        .for_each(|text| check(text, "unclosed quote"));
    check("(a", "unclosed bracket");
    check("a)", "closing bracket");
    ["a AND", "OR a", "NOT", "()", "a AND OR b"].iter().for_each(|text| check(text, "dangling operator"));
    ["\"\"", "a ::", "@f:\"?\""].iter().for_each(|text| check(text, "nothing to search for"));
    ["a*b", "*time", "time**", "time*(a)"].iter().for_each(|text| check(text, "only wildcard"));
    ["ab*", "*", "@f:a*", "time.*", "time.ab*", "字字字*"].iter().for_each(|text| check(text, "a star needs 3"));
    ["@n:>a", "@n:<1.", "@n:>=\"\"", "@n:<+1"].iter().for_each(|text| check(text, "only a number"));
    ["foo~2", "foo~", "(foo~)", "\"a b\"~3"].iter().for_each(|text| check(text, "fuzzy"));
    [r#"@f~"a\d""#, r#"x ~"a""#, r#"TRACE(@f->b~"a")"#].iter().for_each(|text| check(text, "@field:REGEX("));
    ["-foo", "!foo", "a - b"].iter().for_each(|text| check(text, "use NOT"));
    ["status:error", "code:500", "a.b:\"c\"", "a:(b)"].iter().for_each(|text| check(text, "use @field:word"));
    ["@f:", "@f: a", "@f:(a)", "@f:@g:a"].iter().for_each(|text| check(text, "right after its colon"));
    ["@n:==5", "@n:>=", "@n:=<5"].iter().for_each(|text| check(text, "the signs are"));
    [">5", "<=-1", "@n>500", "(@n=5)"].iter().for_each(|text| check(text, "@field:>500"));
    ["[1 TO 5]", "@n:{a TO b}"].iter().for_each(|text| check(text, "a range is written"));
    ["/a[0-9]+/", "@f:/a|b/", r"(/\d/)"].iter().for_each(|text| check(text, "REGEX("));
    check("TRACE(a OR NOT TRACE(b))", "TRACE inside TRACE");
    ["TRACE (a THEN b)", "x TRACE\n((a) THEN b)", "REGEX (\"a\")", "@f:REGEX (\"a\")"]
        .iter()
        .for_each(|text| check(text, "no space"));
    check("@input->amount>500", "@field:>500");
    check("TRACE()", "empty brackets");
    check("TRACE(a", "unclosed bracket");
}

#[test]
fn limits_hold_exactly() {
    let check = |make: fn(usize) -> String, limit: usize, error: QueryError| {
        assert!(Query::parse(&make(limit)).is_ok());
        assert_eq!(Query::parse(&make(limit + 1)), Err(error));
    };
    check(|n| "a".repeat(n), 16 * 1024, QueryError::TooLong);
    check(|n| "字".repeat(n), 1024, QueryError::TooManyTokens);
    check(|n| "NOT ".repeat(n) + "a", 64, QueryError::TooDeep);
    check(|n| "(".repeat(n) + "a" + &")".repeat(n), 64, QueryError::TooDeep);
}

#[test]
fn snippets_come_only_from_phrases_outside_not_and_trace() {
    let query = Query::parse("a (b OR NOT c) NOT NOT d TRACE(e)").unwrap();
    assert_eq!(Vec::from_iter(query.positive_phrases().iter().map(ToString::to_string)), ["a", "b"]);
    assert_eq!(query.phrases().len(), 4);
}

#[test]
fn an_alias_selects_its_keys_and_its_own_name() {
    let selects = |name: &str, field: &str| Fields::new(name).contains(field);
    assert!(selects("input", "input") && selects("input", "input.value") && !selects("input", "input.mime_type"));
    assert!(selects("input", "llm.input_messages.12.message.content") && !selects("input", "gen_ai.prompt_version"));
    assert!(selects("output", "gen_ai.output.messages.parts.content") && !selects("output", "input.value"));
    assert!(
        selects("tool", "gen_ai.completion.0.tool_calls.3.name") && !selects("tool", "gen_ai.completion.0.content")
    );
    assert!(selects("model", "llm.model_name") && selects("session", "session.id"));
    assert!(selects("input.value", "input.value") && !selects("input.value", "input.value.x"));
    assert!(Fields::new("tool").is_alias() && !Fields::new("Tool").is_alias());
}

#[test]
fn random_queries_are_refused_or_mean_what_their_echo_says() {
    let fragments = [
        "a",
        "B",
        "7",
        "字",
        "é",
        " ",
        " ",
        " ",
        " AND ",
        " OR ",
        "NOT ",
        "(",
        ")",
        "\"",
        "\"x y\"",
        "\\",
        "\\n",
        "@f:",
        "@",
        ":",
        "-",
        "~",
        "*",
        ".",
        "\u{a0}",
        "\u{301}",
        "\x1b[1m",
        "\\u4f60",
        "“",
        "=",
        ">",
        "@f:=",
        "@f:<",
        "TRACE(",
        " THEN ",
        " BY @f, name ",
        " HAVING p9.5(@f) >= 1)",
        "REGEX(\"a\\\"+\")",
        "word*",
        "@\"a:b\":",
    ];
    let mut rng = fastrand::Rng::with_seed(1);
    let mut accepted = 0;
    for _ in 0..100_000 {
        let text = String::from_iter((0..rng.usize(..10)).map(|_| fragments[rng.usize(..fragments.len())]));
        if let Ok(query) = Query::parse(&text) {
            accepted += 1;
            assert!(query.phrases().iter().all(|phrase| !phrase.tokens.is_empty()), "{text:?}");
            match Query::parse(&query.to_string()) {
                // With its escapes decoded, a prefix can be shorter than one that may be typed.
                Err(QueryError::ShortPrefix(_)) => assert!(text.contains('\\'), "{text:?}"),
                echoed => assert_eq!(echoed, Ok(query), "{text:?}"),
            }
        }
    }
    assert!(accepted > 20_000, "{accepted}");
}

#[test]
fn numbers_compare_exactly_beyond_what_a_double_or_an_integer_holds() {
    let huge = format!("1{}", "0".repeat(400));
    // Each value, and a number just below it, an equal one and one just above it.
    let cases = [
        (Number::Int(500), ["499.99", "5e2", "501"]),
        (Number::Double(-0.0), ["-5e-324", "0", "5e-324"]),
        (Number::Int((1 << 53) + 1), ["9007199254740993.0", "9007199254740993", "9007199254740994"]),
        (Number::Int(i64::MIN), ["-9223372036854775809", "-9223372036854775808.0", "-9223372036854775807"]),
        (Number::Double(1e19), ["9999999999999999999", "10000000000000000000", "10000000000000000001"]),
        (Number::Double(f64::MAX), ["1e308", "1.7976931348623157e308", &huge]),
    ];
    let holds = |value: Number, sign: &str, number: &str| match Query::parse(&format!("@n:{sign}{number}")) {
        Ok(Query::Compares(comparison)) => value.is_within(&comparison.keys()),
        other => panic!("{other:?}"),
    };
    for (value, numbers) in cases {
        let answers = [">", ">=", "<", "<="].map(|sign| numbers.map(|number| u8::from(holds(value, sign, number))));
        assert_eq!(answers, [[1, 0, 0], [1, 1, 0], [0, 0, 1], [0, 1, 1]], "{value:?}");
    }
    assert!(holds(Number::Double(f64::INFINITY), ">", &huge) && !holds(Number::Double(f64::NAN), "<", &huge));
}

#[test]
fn an_and_is_spread_over_the_trace_but_for_its_first_part_and_its_exclusions() {
    let across = |text| Query::parse(text).unwrap().across_spans().map(|query| query.to_string());
    assert_eq!(across("NOT a b (c OR d) TRACE(e)").unwrap(), "NOT a AND b AND TRACE(c OR d) AND TRACE(e)");
    assert_eq!(["a", "a OR b", "a NOT b", "a TRACE(b)", ""].map(across), [const { None }; 5]);
}

#[test]
fn a_pattern_is_guarded_only_by_the_words_that_it_sets_apart() {
    let guard = |pattern: &str| match Query::parse(&format!("REGEX(\"{pattern}\")")) {
        Ok(Query::Inspects(inspection)) => inspection.guard.to_string(),
        other => panic!("{other:?}"),
    };
    for (pattern, expected) in [
        (r"flag\{[0-9a-f]+", ""),
        (r"\bflag\b", ""),
        (r"(?i)the secret\s+key: \w+", "\"secret key\""),
        (r"key (is|was) sk-\w+", "\"is sk\" OR \"was sk\""),
        (r"[ =]AKIA\w+", "aki*"),
        (r"^abc$", "abc"),
        (r"a b?c d| e |f", ""),
        (r#"say \"hi\".* to you"#, "hi AND to"),
        ("请求超时", "\"请 求 超\""),
    ] {
        assert_eq!(guard(pattern), expected, "{pattern}");
    }
    let error = |text: &str| Query::parse(text).unwrap_err().to_string();
    assert_eq!(error(r#"@output:REGEX("a(")"#), "invalid pattern in REGEX: unclosed group");
    assert!([error("REGEX(abc)"), error(r#"REGEX("a" b)"#)].iter().all(|error| error.contains("straight quotes")));
    assert!(error(&r#"REGEX("a") "#.repeat(9)).contains("more than 8"));
}

#[test]
fn a_text_that_matches_a_pattern_has_one_of_its_words() {
    let others = "İıſ\u{212a}ªｉⅰ𝐢é²";
    for (plain, other) in "aeiIks2".chars().flat_map(|plain| others.chars().map(move |other| (plain, other))) {
        let Ok(Query::Inspects(inspection)) = Query::parse(&format!("REGEX(\"[{plain}{other}]zmie\")")) else {
            panic!()
        };
        let Test::Pattern(pattern) = &inspection.test else { panic!() };
        for mark in ["", "\u{301}"] {
            let tokens = Tokenizer::new().words(&format!("{other}zmie{mark}"), Mode::PLAIN);
            let list = format!("\n{}\n", tokens.join("\n"));
            assert!(pattern.words().unwrap().find(list.as_bytes(), 0).is_some(), "{pattern}");
        }
    }
}

#[test]
fn then_binds_loosest_in_a_trace_and_is_a_word_elsewhere() {
    let echo = |text: &str| Query::parse(text).map(|query| query.to_string());
    assert_eq!(echo("TRACE(a OR b THEN (c) d) THEN (THEN)").unwrap(), "TRACE(a OR b THEN c AND d) AND then AND then");
    assert_eq!(echo(r#"TRACE(a "THEN" @f:THEN then)"#).unwrap(), "TRACE(a AND then AND @f:then AND then)");
    assert_eq!(
        ["TRACE(a THEN b THEN c)", "TRACE(a (b THEN c))"].map(echo),
        [const { Err(QueryError::MisplacedThen) }; 2]
    );
    assert!(["TRACE(THEN a)", "TRACE(a THEN)", "TRACE(a THEN TRACE(b))"].map(echo).iter().all(Result::is_err));
}

#[test]
fn by_and_having_are_operators_only_in_a_trace_that_ends_in_a_comparison() {
    let echo = |text: &str| Query::parse(text).map(|query| query.to_string()).map_err(|error| error.to_string());
    for (text, expected) in [
        (
            "TRACE(a OR b BY @call.tool,@input->x HAVING spans>=3) c",
            "TRACE(a OR b BY @call.tool, @input->x HAVING spans >= 3) AND c",
        ),
        (
            r#"TRACE( BY @"a, HAVING )", status HAVING p99.05(@"b c") < -1.5 )"#,
            r#"TRACE(BY @"a, HAVING )", @span.status HAVING p99.05(@"b c") < -1.5)"#,
        ),
        ("TRACE(HAVING duration_ms = 1e3)", "TRACE(HAVING duration_ms = 1e3)"),
        (
            "TRACE(caused BY HAVING it) TRACE((BY) HAVING spans > 1)",
            "TRACE(caused AND by AND having AND it) AND TRACE(by HAVING spans > 1)",
        ),
        ("BY HAVING TRACE(HAVING @n:>5)", "by AND having AND TRACE(having AND @n:>5)"),
    ] {
        assert_eq!(echo(text).as_deref(), Ok(expected));
    }
    for (inner, words) in [
        ("a THEN b HAVING spans > 1", "TRACE of its own"),
        ("HAVING first > 1", "HAVING takes"),
        ("HAVING count(@a) > 1", "HAVING takes"),
        ("HAVING spans != 1", "the signs are"),
        ("HAVING spans > 1 AND traces > 0", "side by side"),
        ("BY TRACE(@a) HAVING spans > 1", "BY takes"),
        ("BY @a @b HAVING spans > 1", "commas"),
        ("BY HAVING spans > 1", "BY takes"),
        ("BY @a, @b, @c, @d, @e HAVING spans > 1", "up to 4"),
        ("a OR HAVING spans > 1", "dangling"),
    ] {
        assert!(echo(&format!("TRACE({inner})")).is_err_and(|error| error.contains(words)), "{inner}");
    }
}

#[test]
fn a_wide_or_of_an_alias_reads_each_span_once() {
    let words = (0..500).flat_map(|number| [format!("@tool:w{number}"), format!("@tool:=w{number}")]);
    let query = Query::parse(&Vec::from_iter(words).join(" OR ")).unwrap().with_mixed_fields();
    assert_eq!(query.leaves().filter(|leaf| matches!(leaf, Query::Inspects(_))).count(), 2);
}

#[test]
fn phrases_that_are_joined_accept_just_what_one_of_them_does() {
    let phrases = ["failed", "ailed", "mfail*", "\"in 3 s\"", "é"].map(|text| match Query::parse(text).unwrap() {
        Query::Phrase(phrase) => phrase,
        other => panic!("{other} is no phrase"),
    });
    let parts = ["\x1b[", "\x1b[3", "\x1b[31m", "\\u001b[", "\\n", "\\", "failed", " in 3 s", " ", "e\u{301}"];
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..5000 {
        let text = String::from_iter((0..rng.usize(..6)).map(|_| parts[rng.usize(..parts.len())]));
        let accepts = |test: Test| test.accepts(Value::Text { text: &text, at: 0 });
        let some = Vec::from_iter(phrases.iter().filter(|_| rng.bool()).cloned());
        let apart = some.iter().any(|phrase| accepts(Test::Phrase(phrase.clone())));
        assert_eq!(accepts(Test::AnyPhrase(some.clone())), apart, "{some:?} in {text:?}");
    }
}
