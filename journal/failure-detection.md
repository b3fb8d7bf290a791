# Failure detection

**Problem.** Leadership must move at once when a broker is killed and within 1.5 s when it freezes, but not because a controller
paused or changed.

- **Brokers stay connected to every controller**, and a controller announces when it becomes active. Searching for the leader was
  rejected: a frozen former leader costs a timeout, which must then be far below the 1 s after which the new one fences. The price
  is one status frame a second from each controller, which the broker compares with the previous one without decoding it.
- **Silence is measured in running time.** A tick of 50 ms adds at most 100 ms, so a pause of the controller does not count.
- **A closed connection is not always a crash.** A broker closes a connection after 3 s of silence. If the controller was paused and
  is still the leader, it would then fence every broker. For 1 s after a stall, a close counts only as silence. A message before the close was
  rejected, because a reset can discard it.
- **An unknown outcome ends the leadership**, with its sessions and queues. The alternative, deciding the open requests again after a
  fence entry, needs a second path for every kind of proposal; brokers must handle unknown outcomes anyway.
- **A registration names the broker epoch that it replaces.** Otherwise the delayed message of a dead process could supersede its
  successor, which would stop.

Measured with separate JVMs, 3,000 partitions on three brokers, on a shared 32-core machine at load 33, from the signal until another
broker's client had the image: 133, 59 and 52 ms after SIGKILL; 1,294, 836 and 1,010 ms after SIGSTOP. Six controller failures and a
restart of all controllers fenced nobody. The idle client's thread used 0.84% and 0.72% of a core in two 15 s intervals of its first minute.
