# An abandoned statement kept its priority for twice its evaluation time

**Found by** an independent model tester (`v4_statements/abandoned_statement_keeps_priority`).

**Symptom.** After Ctrl-C of a slow statement that was queued at the leader, a one-row `UPDATE` took over 20 s.

**Cause.** A waiting record got the priority that an evaluation needs, although only a repeat of the record could follow. Its node releases a priority only after a conflict.

**Fix.** The priority of a waiting record outlasts the wait by at most 1 s, or by the time for a reservation.

**Test.** `LeaderFairnessTest.abandonedRecordKeepsNoPriorityForAnEvaluation`.
