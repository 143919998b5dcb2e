# A member got half of the stream on an idle channel

- **Found by:** `firemesh sweep`, seed 5. At 20% load, a member's only path led through a crew that had just restarted and was in no plan. It got one bundle for each two requests.
- **Cause:** A holder charged every member at least three times the bytes, also where the channel had room, which left less than the stream's rate.
- **Fix:** Below 50% predicted load, a member pays a third of that.
- **Cost:** On such a channel, a rogue member can draw three times as many answers.
- **Test:** `a_member_can_pull_the_whole_stream_from_one_holder_on_an_idle_channel`.
