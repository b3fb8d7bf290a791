# A timed-out grant survived its successful revocation

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** CreateAcls timed out on a paused broker, or on a broker whose controllers were paused. Another client revoked the grant through the same broker. After the pause DeleteAcls succeeded without a match, and the user could read the topic (8 of 8).
- **Cause.** The broker resolved the filter on an image from before the grant. The controller then decided the grant first, so [the filter](unrelated-acl-removal-fails-grants.md) came too late to refuse it.
- **Fix.** Once the controller has the filter, the broker resolves it again and removes the new matches. The second removal has the request's arrival time, so it cannot undo a grant of another connection that was decided over 1 s after it: it fails with `NOT_CONTROLLER` then.
- **Rejected.** Refusing a removal in the controller only if it was delayed misses a revocation that arrives in the last second of the pause.
- **Tests.** `AclHandlersTest.removesAGrantThatIsCommittedAfterTheFilterWasResolved` and `failsIfTheControllerRefusesToRemoveThatGrant` failed before the fix.
- **Regression.** That limit of 1 s [failed](delayed-revocation-removes-later-binding.md) directly after a pause of the controllers.
- **Cost.** Each filter examines its bindings twice; the limit counts the first time. A revocation that has waited for over 1 s beside a matching grant fails, although it may have removed other bindings, and librdkafka does not repeat it by itself.
