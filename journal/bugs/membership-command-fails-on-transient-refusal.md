# `controller add` failed while the controller was joining by itself

**Found by** continuous integration: one run of `MembershipHistoryTest` failed.

**How it showed.** `tierlog controller add` exited with 1: "Reconfiguration is already in progress".

**Cause.** An erased controller that the leader lists asks to be added, and the command asks for the same. Ratis accepts one change at a
time, and the command made one attempt. It failed likewise during an election, under a leader that was not ready or was stepping down,
after a configuration had changed between its read and its compare-and-set, after a lost reply, and in the moment between the log line
with the new peer id and the start of that member.

**Fix.** `add` and `remove` are idempotent on the leader, and `QuorumClient` repeats them for 30 s after every failure, with a new search
for the leader. Only a `Refusal` is final: a wrong or unlisted node id. A missing majority is not, because one late report causes it. The client checks before
its first attempt that a removed id is a member, so a repetition after an unknown outcome succeeds.

**Tests.** `MembershipRetryTest`. Its two tests of `add` failed before the fix, one with the same message. The history test is unchanged.

**Cost.** A command with a wrong address, or on a quorum without a leader, reports its error after 30 s instead of at once.
