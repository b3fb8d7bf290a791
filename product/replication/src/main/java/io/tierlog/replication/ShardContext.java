package io.tierlog.replication;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.replication.copies.UnassignedLogs;
import io.tierlog.replication.follower.ShardFollowers;
import io.tierlog.replication.leader.ShardLeaders;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.replication.repair.PeerReads;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LogStore;
import io.tierlog.storage.RetainedCopies;

/** The components that the replicas of one shard share. */
record ShardContext(
        NodeEnvironment environment,
        EventLoop loop,
        LogStore logStore,
        ClusterView cluster,
        ControllerClient controller,
        DiskBudget diskBudget,
        ShardLeaders leaders,
        ShardFollowers followers,
        PeerReads peerReads,
        RangeReader rangeReader,
        RetainedCopies retainedCopies,
        UnassignedLogs unassignedLogs) {}
