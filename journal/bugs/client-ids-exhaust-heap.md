# Long client ids of group members exhausted the heap

**Found by** an independent tester (a model) of the coordinator.

**How it showed.** A broker with 1 GiB exited at about 10,000 members whose `client.id` had 32,000 characters.

**Cause.** A member was charged a fixed size, in both protocols, whatever its ids took. Offset metadata, topic names and protocol names
were charged one byte for each character, also where the JVM needs two.

**Fix.** The member id, the instance id and the client id are charged. A group keeps the first 1,024 characters of a client id and 128 of a rack
id, which only describe a member. Stored client ids are cut during the load too. Strings outside Latin-1 count twice.

**Test.** `CoordinatorMemoryTest.limitsRetainedClientIds`.

**Cost.** Group descriptions show the shortened ids. A KIP-848 member is charged about 300 bytes more.
