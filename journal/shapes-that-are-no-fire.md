# Safety zones were signed as burned ground

## The problem

Only `name` and the fire's name told shapes apart, so CalTopo's `title` and the NWCG schema's `Label` merged a safety zone with the fire. A category
only separated shapes, so a lone flight restriction was signed. Separately, a KMZ of 0.24 MB aborted the reader under a limit of 4 GiB.

## What counts as a fire

| Option | Verdict |
| --- | --- |
| Sign only shapes that say that they are a fire | Not built. Bare polygons and those named "Oak" are common. |
| Leave out whatever looks like another area | Not built. A word in a label has [dropped a fire](perimeter-label-dropped-fire.md) before, and a missed fire is worse than a refusal. |
| Refuse another NWCG category for good, refuse a suggestive label until it is selected by number, and list what is signed | In use. A name does not select a doubtful shape, because an incident's other areas carry its name. |

The words are English, and a shape with no telling label is still taken for a fire. The list is the only defence there.

## Memory and time

Both readers now stream. A limit on a tree's nodes was not built: the densest GeoJSON takes 80 times its size, so any safe limit refuses real files.
Debug build, on three shared cores, with files of 250 MB unless stated:

| File | Result | Time | Peak memory |
| --- | --- | --- | --- |
| KML of `0,0` tuples, or one list of commas | Refused | 2.4 s, 3.9 s | 730, 967 MiB |
| GeoJSON of `[0,0]`, of rings, or nested 125 million deep | Refused | 2.8 to 4.7 s | 491 MiB at most |
| Placemarks in a folder with a long name | Refused | 15 s | 411 MiB |
| 480,000 long parallel edges (8 MB) | Refused; over 40 s before the limit on near pairs | 5.5 s | 91 MiB |
