package org.branchgraph.core.shard;

import com.google.protobuf.BoolValue;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import org.branchgraph.core.net.Method;

/** The calls that replicas serve. The slot is the shard's id. */
public final class ShardCalls {
  public static final Method<GetRequest, LayerPagesMessage> GET =
      new Method<>("shard.get", GetRequest.parser(), LayerPagesMessage.parser());

  public static final Method<ScanLayerRequest, LayerPagesMessage> SCAN =
      new Method<>("shard.scan", ScanLayerRequest.parser(), LayerPagesMessage.parser());

  /** {@link PointRead}s for any shards on the slot's lane, and their {@link PointAnswer}s. */
  public static final Method<BytesValue, BytesValue> POINT_READS =
      new Method<>("shard.point-reads", BytesValue.parser(), BytesValue.parser());

  /** Commits, or prepares if there are other participants. The only call not safe to repeat. */
  public static final Method<CommitRequest, Stamped> COMMIT =
      new Method<>("shard.commit", CommitRequest.parser(), Stamped.parser());

  public static final Method<Decision, Empty> DECIDE =
      new Method<>("shard.decide", Decision.parser(), Empty.parser());

  public static final Method<Refusal, Fate> REFUSE =
      new Method<>("shard.refuse", Refusal.parser(), Fate.parser());

  /** The one call that goes the other way: to the slot and the gateway that a prepare names. */
  public static final Method<CoordinatesRequest, BoolValue> COORDINATES =
      new Method<>("gateway.coordinates", CoordinatesRequest.parser(), BoolValue.parser());

  /** Fails with {@code CONFLICT} if the reads do not hold. */
  public static final Method<RefreshRequest, Empty> REFRESH =
      new Method<>("shard.refresh", RefreshRequest.parser(), Empty.parser());

  public static final Method<TurnRequest, Empty> RELEASE =
      new Method<>("shard.release", TurnRequest.parser(), Empty.parser());

  public static final Method<StatusRequest, ReplicaStatus> STATUS =
      new Method<>("shard.status", StatusRequest.parser(), ReplicaStatus.parser());

  /** As {@link #STATUS}, but only the leader answers. */
  public static final Method<StatusRequest, ReplicaStatus> LEADER_STATUS =
      new Method<>("shard.leader-status", StatusRequest.parser(), ReplicaStatus.parser());

  /** Answers once the change is applied. */
  public static final Method<AdminCommand, ReplicaStatus> ADMIN_COMMAND =
      new Method<>("shard.upkeep", AdminCommand.parser(), ReplicaStatus.parser());

  /** Waits for a lease. A read under it waits for the writes before it. */
  public static final Method<TurnRequest, Stamped> QUEUE =
      new Method<>("shard.queue", TurnRequest.parser(), Stamped.parser());

  public static final Method<MomentRequest, Moment> MOMENT =
      new Method<>("shard.moment", MomentRequest.parser(), Moment.parser());

  private ShardCalls() {}
}
