# Retired devices drew hop key chunks for good

- **Found by** a trace of `crash-600`, which was late 3 s after its change of the hop key. Twelve running devices with retired keys made their neighbours send 10 to 25% of the channel.
- **Cause.** [The budget for such requests](retired-keys-draw-answers.md) covered the retiring record, and not the chunks, which those devices cannot unwrap.
- **Fix.** It covers both, also for a device that knows of its retirement. In a 30 s simulation of those events, single records fell from 7.6 to 5.9% of the channel, and to 0 in the last second.
- **Cost.** None for a current key. The first ten answers to each device still take up to 13% for a second.
- **Test.** `a_retired_key_draws_few_hop_key_chunks`.
