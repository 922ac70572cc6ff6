//! Sizes on the command line.

/// Reads a size such as `30GB`, `1.5GiB` or `4096`.
pub fn parse_bytes(text: &str) -> Result<u64, String> {
    let (number, unit) = text.split_at(text.find(|c: char| c.is_ascii_alphabetic()).unwrap_or(text.len()));
    let scale: u64 = match unit {
        "" | "B" => 1,
        "KB" => 1_000,
        "MB" => 1_000_000,
        "GB" => 1_000_000_000,
        "TB" => 1_000_000_000_000,
        "KiB" => 1 << 10,
        "MiB" => 1 << 20,
        "GiB" => 1 << 30,
        _ => return Err(format!("unknown unit {unit:?}: use KB, MB, GB, TB, KiB, MiB or GiB")),
    };
    match number.trim().parse::<f64>() {
        Ok(number) if number >= 0.0 => Ok((number * scale as f64) as u64),
        _ => Err(format!("{text:?} is not a size, such as 30GB")),
    }
}

#[test]
fn sizes_parse_or_say_why_not() {
    assert_eq!(parse_bytes("1.5GB"), Ok(1_500_000_000));
    assert_eq!(parse_bytes("2MiB"), Ok(2 << 20));
    assert_eq!(parse_bytes("17"), Ok(17));
    assert!(parse_bytes("3 parsecs").is_err() && parse_bytes("-1MB").is_err() && parse_bytes("").is_err());
}
