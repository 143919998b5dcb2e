# The map said "0 m apart" for drones 25 m apart

Found by a model that tested the clients, with one drone above another.

**Cause.** The map printed `horizontal_m` alone.

**Fix.** It prints the distance in three dimensions, as `firemesh alerts` does.

**Test.** "a conflict's distance includes the difference in height" in `edited-answers.test.js`.
