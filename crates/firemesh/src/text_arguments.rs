//! Keeps the words of an unquoted text from being read as options. `-hurt` would print the help, and exit 0.

use std::ffi::OsString;

use clap::Command;

/// The id of the positional argument that takes the words.
const TEXT_ID: &str = "text";

/// Returns `arguments` with the words of a message's text behind `--`. Other command lines stay as they are.
pub fn escape_text(root: &Command, arguments: Vec<OsString>) -> Vec<OsString> {
    let (mut command, mut index) = (root, 1);
    while let Some(subcommand) =
        (arguments.get(index)).and_then(|name| command.find_subcommand(name))
    {
        (command, index) = (subcommand, index + 1);
    }
    if !(command.get_positionals()).any(|argument| argument.get_id() == TEXT_ID) {
        return arguments;
    }
    // Nothing may prevent an emergency. In an order, a misspelled option would drop addressees.
    let is_emergency = command.get_name() == "raise";
    let mut rest = arguments.into_iter();
    let (mut options, mut words) = (Vec::from_iter(rest.by_ref().take(index)), Vec::new());
    while let Some(argument) = rest.next() {
        let text = argument.to_string_lossy().into_owned();
        let long_name = (text.strip_prefix("--")).and_then(|option| option.split('=').next());
        let option = (command.get_arguments())
            .find(|option| long_name.is_some() && option.get_long() == long_name);
        let is_mistyped_option = (text
            .strip_prefix('-')
            .and_then(|name| name.split('=').next()))
        .is_some_and(|name| {
            (command.get_arguments()).any(|option| option.get_long() == Some(name))
        });
        if text == "--" {
            words.extend(rest.by_ref());
        } else if let Some(option) = option {
            let has_separate_value = option.get_action().takes_values() && !text.contains('=');
            options.push(argument);
            options.extend(rest.by_ref().take(has_separate_value.into()));
        } else if words.is_empty() && matches!(&*text, "-h" | "--help")
            || !is_emergency && (long_name.is_some() || is_mistyped_option || text == "-h")
        {
            options.push(argument);
        } else {
            words.push(if is_emergency { text.into() } else { argument });
        }
    }
    [options, vec!["--".into()], words].concat()
}

#[cfg(test)]
mod tests {
    use std::os::unix::ffi::OsStringExt;

    use clap::CommandFactory;
    use clap::error::ErrorKind;

    use super::*;
    use crate::Arguments;

    /// Returns the text and the API's URL.
    fn parse_line(line: &[u8]) -> Result<(String, String), ErrorKind> {
        let words = line.split(|byte| *byte == b' ');
        let arguments = words.map(|word| OsString::from_vec(word.to_vec()));
        let root = Arguments::command();
        let arguments = escape_text(&root, arguments.collect());
        let matches = (root.try_get_matches_from(arguments)).map_err(|error| error.kind())?;
        let mut leaf = &matches;
        while let Some((_, matches)) = leaf.subcommand() {
            leaf = matches;
        }
        let join_values = |id| {
            Vec::from_iter(leaf.get_many::<String>(id).into_iter().flatten().cloned()).join(" ")
        };
        Ok((join_values(TEXT_ID), join_values("api")))
    }

    #[test]
    fn any_word_is_text_and_options_may_follow_it() {
        for (line, expected_text) in [
            (
                &b"firemesh emergency raise Sam -hurt badly --api U"[..],
                "Sam -hurt badly",
            ),
            (
                b"firemesh emergency raise --api=U -need --help -h",
                "-need --help -h",
            ),
            (
                b"firemesh emergency raise Ca\xf1on --api U -5 C",
                "Ca\u{fffd}on -5 C",
            ),
            (b"firemesh emergency raise --api U -- --api V", "--api V"),
            (b"firemesh emergency raise --api U", ""),
            (b"firemesh text -hose burst --api U", "-hose burst"),
            (b"firemesh order Go --everyone -hurry --api U", "Go -hurry"),
        ] {
            let expected = (expected_text.to_owned(), "U".to_owned());
            assert_eq!(parse_line(line), Ok(expected));
        }
    }

    #[test]
    fn help_and_a_misspelled_option_of_an_order_sign_nothing() {
        for (line, expected) in [
            (&b"firemesh emergency raise -h"[..], ErrorKind::DisplayHelp),
            (
                b"firemesh emergency raise --api U --help",
                ErrorKind::DisplayHelp,
            ),
            (
                b"firemesh order Go --unit 1 --divison A",
                ErrorKind::UnknownArgument,
            ),
            (
                b"firemesh order Go --unit 1 -division A",
                ErrorKind::UnknownArgument,
            ),
            (b"firemesh order Go --everyone -h", ErrorKind::DisplayHelp),
        ] {
            assert_eq!(parse_line(line), Err(expected));
        }
    }
}
