# A returning static member was assigned a topic outside its subscription

**Found by** an independent tester (a model) of the clients.

**How it showed.** With 300 topics, a static KIP-848 member returned with a regular expression that did not match its earlier topic. It was
assigned that topic until a later heartbeat.

**Cause.** It inherits its predecessor's target. The new targets were not computed yet, because the expression was being matched in the background.

**Fix.** While the targets are out of date, a joining member keeps only the partitions of topics that its subscription is known to select.

**Test.** `ConsumerProtocolTest.givesReturningStaticMemberNoTopicOutsideItsNewSubscription`.

**Cost.** Such a member may get other partitions of the topics that both subscriptions select.
