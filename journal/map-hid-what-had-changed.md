# The map hid emergencies, warnings and changes

Models that did not write the code found these in Chromium. The tests are in the map's `urgent-bar.test.js` and `requests.test.js`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| On a phone, two orders pushed the emergency out of view, and one cut its buttons. | One list, with orders first | Emergencies and the rest each have a part of the bar, and a row's buttons stay in view. |
| The low map had a scale of 200 km, and two controls were off it. | A fixed margin, and one column | The margin is at most a quarter, and the controls take more columns. |
| An old position for voice radio showed under "Live". | Its warning was below the screen's edge. | The position changes colour, and the warning stays in view with any part of it. |
| A division and a unit had the same entry. | Bare names | "(whole division)" and "(one crew)" |
| A replaced order looked like its successor, and two successors looked unrelated. | No state for either | The first is struck out and "no longer applies". Two successors each say so. |
| A withdrawn safety zone, a stand-down and a spot fire came without a notice. | None existed. | The bar holds each until it is dismissed. |
| "Not confirmed" stayed on an acknowledged row. | Only the next tap cleared it. | It ends with its button. |
| A renewal left a "Withdrawn" row. | Zones were compared by label. | Zones of one label and shape are listed once. |
| A refusal read `zones[0]: radius_m`. | The API's words | The dialog rewords them. |
| A right-to-left override reversed the rest of a line. | It was shown as sent. | The page drops direction controls from every answer. |

**Cost:** The bar takes up to 40% of a phone's height, and before took 30%.
