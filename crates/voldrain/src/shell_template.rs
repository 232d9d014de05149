//! The operator's `--exec` command. `{node}` becomes a reference to an environment variable, so the
//! shell receives the node's name as data and never parses it.

use std::process::Stdio;

use tokio::process::Command;

const PLACEHOLDER: &str = "{node}";
const NODE_VARIABLE: &str = "VOLDRAIN_NODE";

pub struct ShellTemplate {
    script: String,
}

impl ShellTemplate {
    /// Tracks the quoting around each placeholder, so that the reference expands to exactly the name.
    pub fn new(template: &str) -> Self {
        let mut script = String::new();
        let mut open_quote = None;
        // The quoting around each open parenthesis. A command substitution has quoting of its own.
        let mut outer_quotes = Vec::new();
        let mut characters = template.chars();
        loop {
            if let Some(rest) = characters.as_str().strip_prefix(PLACEHOLDER) {
                script += &match open_quote {
                    None => format!(r#""${{{NODE_VARIABLE}}}""#),
                    Some('"') => format!("${{{NODE_VARIABLE}}}"),
                    Some(_) => format!(r#"'"${{{NODE_VARIABLE}}}"'"#),
                };
                characters = rest.chars();
                continue;
            }
            let Some(character) = characters.next() else { return Self { script } };
            let is_word_start =
                script.chars().next_back().is_none_or(|previous| " \t\n;&|(".contains(previous));
            script.push(character);
            match (open_quote, character) {
                (None, '\'' | '"') => open_quote = Some(character),
                (Some(quote), _) if quote == character => open_quote = None,
                (None | Some('"'), '\\') => script.extend(characters.next()),
                // `${node}` is the operator's own shell variable.
                (None | Some('"'), '$') if characters.as_str().starts_with('{') => {
                    script.extend(characters.next())
                }
                (None | Some('"'), '$') if characters.as_str().starts_with('(') => {
                    script.extend(characters.next());
                    outer_quotes.push(open_quote.take());
                }
                (None, '(') => outer_quotes.push(None),
                (None, ')') => open_quote = outer_quotes.pop().flatten(),
                (None, '#') if is_word_start => {
                    script.extend(characters.by_ref().take_while(|character| *character != '\n'));
                    script.push('\n');
                }
                _ => {}
            }
        }
    }

    pub fn build_command(&self, node: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", "--", &self.script]).env(NODE_VARIABLE, node).stdin(Stdio::null());
        command
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn run_template(template: &str, node: &str) -> String {
        let output = ShellTemplate::new(template).build_command(node).output().await.unwrap();
        String::from_utf8(output.stdout).unwrap()
    }

    #[tokio::test]
    async fn name_is_one_literal_word_under_any_quoting() {
        let node = r#"a b; echo $(echo c) `echo d` 'e' "f" * \"#;
        for argument in ["x{node}y", r#""x{node}y""#, "'x{node}y'", r#"x"{node}"'y'"#] {
            assert_eq!(run_template(&format!("printf '[%s]' {argument}"), node).await, format!("[x{node}y]"));
        }
    }

    #[tokio::test]
    async fn escaped_and_nested_quotes_do_not_change_the_quoting() {
        let output = run_template(r#"printf '[%s]' \' "it's \"{node}" '"' {node}"#, "a b").await;
        assert_eq!(output, r#"['][it's "a b]["][a b]"#);
    }

    #[tokio::test]
    async fn command_substitution_has_its_own_quoting() {
        let template = r#"printf '[%s]' "$( (printf '<%s>' '{node}'); printf '<%s>' {node}) '{node}'""#;
        assert_eq!(run_template(template, "a b").await, "[<a b><a b> 'a b']");
    }

    #[tokio::test]
    async fn apostrophe_in_a_comment_opens_no_quote() {
        assert_eq!(run_template("# the node's name\nprintf %s x#{node}", "a").await, "x#a");
    }

    #[tokio::test]
    async fn shell_variable_named_node_is_left_alone() {
        assert_eq!(run_template(r#"node={node}-1; printf %s "${node}""#, "a").await, "a-1");
    }
}
