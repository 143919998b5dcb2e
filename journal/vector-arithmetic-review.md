# Review of the vector arithmetic

`crates/firemesh-aggsig/src/simd` decides which signatures verify, and it is the only field and curve arithmetic that is not blst's.
This review is model-made, by a model that did not write the code. It is not an audit. It found no wrong sum and no wrong verdict,
but one fault in memory use, one test that missed its case, and two inexact statements.

## Findings

| Finding | Evidence | Change |
| --- | --- | --- |
| A call held the buckets of all its claims at once. An overloaded node queues megabytes of bundles, and has 64 MiB. | A call with 512 claims of 32 members allocated 21.5 MiB at its peak, against 11.7 MiB before the vector code. | Key sums run in batches of about 1,024 members: 11.8 MiB. Smaller calls do the same work as before. |
| No unit test reached the fallback to blst. The test for it repeated a member, but `X + Y + X + Y` has no exceptional addition. | Returning identities in place of the fallback, or only the first claim's sum, passed. | Five claims with related keys. The test asserts that the vector code refuses each. |
| One key can force the fallback without colluders. | With `X = 2Y` and the message 0, a bucket starts with `Y + Y`. It costs time only, and the authority derives all keys. | The documentation says so. |
| `to_words` allowed products of `2520 p^2`, and `sum_products` stated a limit of `2048 p^2`. | The real limit is `R p`, which holds. | The comments state it. |

Most of the remaining 11.7 MiB is the transcript for the weights, at 400 bytes per member. It was left as it is.

## Bounds

A script carried upper bounds for every value and limb through loading, the batch inversion, an addition and the conversion back,
with the instructions' operand widths of 52 and 32 bits. It is a model written from the source, not a proof about the binary.

| Bound | AVX-512 IFMA | AVX2 | Limit |
| --- | --- | --- | --- |
| Largest accumulator | `2^57.4` | `2^61.2` | `2^64` |
| Largest sum of products | `256 p^2` | `256 p^2` | `R p`, which is `2520 p^2` for AVX2 |
| Result of `reduce`, for any input below `R / 2` | `1.41 p` | `1.11 p` | `3p` |

Every subtrahend is at most `8p`. The top limb of a difference can wrap, and its carry restores it. An addition keeps `x < 3p` and
`y <= 8p`, also in inactive lanes.

## Read against blst 0.3.17

- The modulus, the Montgomery constant and the chord formula equal those of `consts.c` and `bulk_addition.c`.
- The only comparison of a computed value with zero follows `to_words`, which is canonical, so `p` counts as 0.
- A zero denominator has a zero norm, and no other has, since `p` is 3 modulo 4. It makes the product of all lanes 0, so it cannot
  corrupt another lane unnoticed. Inactive lanes contribute `2^384`, which is not 0.
- blst writes the identity as `(0, 0)`. The twist's order is odd, so no point has `y = 0`. A computed sum is never the identity.
- Each intrinsic is reached only through `sum_groups`, after feature detection. The vector types' methods are safe functions, so
  that rests on their being private to `simd`.

## Differential tests

Each ran on both instruction sets, on one processor that has both, with no difference. The first three are in the test suite
with fewer cases.

| Input | Cases | Reference |
| --- | --- | --- |
| Field operations at their bounds | 30,000 vectors | Big integers |
| Small multiples of one point, with the identity | 50,000 calls, about 17,800 of them computed | blst |
| Curve points whose x is next to 0, `p` or a limb boundary | 50,000 calls | blst |
| Multiples of one point, in groups of up to 1,500 | 3,000 calls, 1,878 of them computed, with 2.8 million terms | blst, and an integer model of which calls must be refused |
| `verify_claims` with keys that are small multiples or negations of each other | 3,993 claims in 2,000 calls, 103 of them by the fallback | Signatures computed from the secret scalars |

Under QEMU, the tests of related keys pass for Haswell, which has only AVX2, for Nehalem, which has neither, and for aarch64.

## Mutations

Of 49 model-written mutations, the unit tests of `simd` and `verify` missed 8. Three of those could give a wrong sum: the two in the
fallback, and no test for the identity at the start of a chain. The tests now miss 2, and neither changes a verdict. One falls back
for a point whose y has no real part. The other keeps a claim whose key sum is the identity, which the pairing then refuses.
