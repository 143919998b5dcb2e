# One damaged state file stopped the node at every start

Found by a model that read the code. An unreadable file, or one wrong byte in `version`, made the node exit until someone repaired it.

**Cause.** Every read error was fatal, and any other text in `version` counted as a later release's.

**Fix.** An unreadable file is renamed to `NAME.unreadable` with a warning, and counts as missing, which was already safe. Only a well-formed higher version is refused.

**Tests.** `unreadable_files_are_renamed_and_replaced` and `damaged_version_file_is_written_again`.
