# A word was read as an option, and a name as another unit

Two models that had not written the code found both, on processes of 0.5.0.

**`emergency raise Tree fell on Sam -hurt badly`** printed the help and exited 0. Another word with a hyphen, or a Latin-1 byte, gave a usage error. None raised an emergency.
The argument parser read the words as options. `text_arguments.rs` now moves them behind `--`, for texts and orders too, and an emergency's invalid bytes become U+FFFD.
An unknown long option is text only in an emergency, because a misspelled `--division` would drop addressees. The parser's own `allow_hyphen_values` would have taken a later `--api` for text.

- Test: `any_word_is_text_and_options_may_follow_it`.
- Cost: a misspelled `--api` in an emergency becomes its text, and the default node is asked.

**`--unit 2`** selected the unit with the id 2, although another was named "2". A name that two posts had given to two units selected the first. Orders and stand-downs went to the wrong crew, with exit 0.
An id preceded a name, and names were assumed to be unique. A text that matches two units is now refused, with their ids. A check at the assignment could not see a partition or a later enrolment.

- Test: `text_that_matches_two_units_is_refused`.
