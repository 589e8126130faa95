# Rule removals that were found late

"Never delete a fence" was first detected at seed 44 in 0.2.0, and later at 2,406. Seed 44 was luck: the released commit `63109b80`
fails 2 of 1,000 seeds without that rule, first at 368, and each new kind of fault draws all seeds anew. The removal needs a leader
that resumes after its successor's sweep, with a stopped monotonic clock, and acknowledges a write before its next read of the record.

"A late renewal" needs a write that a new leader acknowledges within about 2 s, for a shard of the old leader's node. Most clients were
waiting for that node by then.

The simulation now suspends a leader until the sweep and delays its other responses, and a quarter of its clients send only batches.
The two removals were then found at seeds 104 and 205. Before the new clients, the first failed 4 of 400 seeds and the second none;
with them the second failed 2 of 300.

These rules now have [scripted tests](safety-rule-switches.md). Before that, the latest detections were "The sweep skips live attempts" (3,208), "A shorter timeout" (1,944) and "A new leader waits out the
previous lease" (1,468).
