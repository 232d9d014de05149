//! Configuration keys that are given on a command line.

use anyhow::{Context, Result};
use toml::Value;

use crate::Settings;

/// Parses `KEY=VALUE`, where the key may be dotted. A value that is not valid TOML is a string, which
/// saves a level of quoting.
pub fn parse_setting(text: &str) -> Result<Settings> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    let parse_with_quotes = |_| format!("{key} = {}", Value::from(value.trim())).parse();
    text.parse().or_else(parse_with_quotes).ok().with_context(|| format!("invalid key {key:?}"))
}

/// Merges `settings` key by key, also within tables. A later value replaces an earlier one.
pub fn merge_settings<'a>(settings: impl IntoIterator<Item = &'a Settings>) -> Settings {
    let mut merged = Settings::new();
    for (key, value) in settings.into_iter().flatten() {
        let value = match (merged.get(key), value) {
            (Some(Value::Table(earlier)), Value::Table(later)) => merge_settings([earlier, later]).into(),
            _ => value.clone(),
        };
        merged.insert(key.clone(), value);
    }
    merged
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dotted_keys_of_one_table_are_all_kept() {
        let settings = ["policy.a=60s", "policy.inner.b=false", "policy.inner.c=1", "policy.inner.c=2"]
            .map(|text| parse_setting(text).unwrap());
        let expected: Settings = "policy = {a = '60s', inner = {b = false, c = 2}}".parse().unwrap();
        assert_eq!(merge_settings(&settings), expected);
    }

    #[test]
    fn invalid_key_is_named() {
        assert_eq!(parse_setting("a b=1").unwrap_err().to_string(), r#"invalid key "a b""#);
    }
}
