# A new node got open emergencies and safety zones last

- **Found by:** models that did not write the code, on real processes of 0.5.0.
- **How it showed:** Behind 1,120 cancelled emergencies an open one took 22 to 36 s. After a shift change, safety zones took 15 to 50 s. Four full quotas of zones took a node to 69 MiB, as did 12,000 assignments.
- **Cause:** An answer had the shortest records first, and safety zones shared a collection with duty states. Each zone had an R-tree of 20 kB, each assignment a B-tree of one entry, and each message two copies.
- **Fix:** Each record has a priority by harm, and the last quarter of a full answer is random. All zones are urgent. Texts and their receipts have moved to the last collection, which withholds no all-clear.
  Zones scan their edges, groups are sorted vectors, and the store shares its bytes with the set of records. Summaries and exports are kept up to date, and no longer visit every record.
- **Test:** `new_node_shows_emergencies_in_3_s_and_its_orders_and_the_zones_in_10_s`, with 8,470 messages at four neighbours and 40% loss. Over eight seeds, counted from the first digest, emergencies took 0.3 to 1.5 s, orders and zones 1.7 to 3.3 s, and the all-clear 38 to 62 s.

**Cost.** In an earlier form of that test, the random quarter raised the slowest emergency from 1.8 to 2.5 s, and the slowest zone from 6.6 to 7.7 s. Those messages take a node 15 MiB. Safety zones now go before positions, as hazards did.
