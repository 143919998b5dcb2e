//! Users' text in XML.

/// Escapes markup, and replaces the characters that XML 1.0 cannot represent.
pub fn escape_text(text: &str) -> String {
    let is_forbidden =
        |character: char| character.is_control() || matches!(character, '\u{FFFE}' | '\u{FFFF}');
    quick_xml::escape::escape(text.replace(is_forbidden, " ")).into_owned()
}
