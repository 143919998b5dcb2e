# A replaced key could put unsigned positions into an export

**Found** by a model that did not write the code, on running nodes.

**Symptom.** With a stolen old key and write access to a history file, an invented position was exported as `trusted` under the new key, with exit status 0.

**Cause.** A run needs no signature check if a verified run commits to its hash. The set of those hashes ignored which key had committed to each.

**Fix.** A key vouches only for its own runs. It costs nothing, because honest links never cross keys.

**Test.** `replaced_key_cannot_vouch_for_an_update_of_its_successor`.
