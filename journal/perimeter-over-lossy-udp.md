# A large perimeter did not reach a tablet over Wi-Fi

- **Problem:** A shape of 23 kB is 16 IP fragments, multicast has no retries, and the next copy came a minute later. At 10% loss, 3 of 12 perimeters arrived within 5 s (`long_shape_on_wifi`).
- **Rejected: repeat the large datagram.** One copy arrives with 0.9^16 = 19%, and the largest, of 37 fragments, with 2%.
- **Rejected: lines, and the filled shape as well.** When the new fill is lost, the old one stays under the new outline. Deleting it first makes it flicker at each repeat.
- **Chosen:** On UDP no event exceeds 1,400 bytes. A new version is sent in each of its first seconds, and the interval then doubles up to 20 s. After four copies at 10% loss, one piece in 10,000 is missing.
- **Cost:** On UDP, a polygon of over 20 vertices has no fill, and is one item in ATAK for each 19 edges, at twice the bytes. TCP keeps whole shapes.
- **Tests:** `perimeter_shapes_fit_their_limit_and_join_into_the_outline`, `lost_shapes_of_a_perimeter_are_sent_again_within_seconds`.
