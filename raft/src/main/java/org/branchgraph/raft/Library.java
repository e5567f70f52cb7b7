package org.branchgraph.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroupFactory;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Invariants;

/** One member's instance of SOFAJRaft: its settings, its start and its stop. */
final class Library {
  static final int ELECTION_TIMEOUT_MILLIS = 1000;
  static final int BEAT_MILLIS = ELECTION_TIMEOUT_MILLIS / 4;
  static final int RING_SLOTS = 256;
  static final int APPENDS_IN_FLIGHT_MAX = 32;
  private static final int PATIENT_LEASE_MILLIS = 3 * ELECTION_TIMEOUT_MILLIS;
  private static final int CATCH_UP_MARGIN_ENTRIES = 64;
  private static final int HOUR_MILLIS = 3_600_000;

  private static final Map<String, String> SYSTEM_DEFAULTS =
      Map.of(
          // It warns of every message that a dead peer misses.
          "org.slf4j.simpleLogger.log.com.alipay.sofa.jraft",
          "error",
          "com.google.protobuf.use_unsafe_pre22_gencode",
          "true",
          // A heartbeat that finds this pool full is never sent, nor is any after it.
          "jraft.internal.closure.threadpool.size.min",
          "1",
          "jraft.rpc.closure.threadpool.size.min",
          "1",
          "jraft.rpc.closure.threadpool.size.max",
          "10000");

  private static final ScopedValue<GroupMember> STARTING = ScopedValue.newInstance();

  /** The library's registries are static and keyed by group id, which never leaves the node. */
  private static final AtomicLong INSTANCES = new AtomicLong();

  private final NodeImpl node;
  private final Pool pool = new Pool();
  private boolean started;
  private boolean stopped;

  Library(int group, Member self) {
    node = new NodeImpl("group-" + group + "-" + INSTANCES.incrementAndGet(), PeerIds.of(self));
  }

  /** Call it before any class of the library is loaded. */
  static void configure() {
    SYSTEM_DEFAULTS.forEach(System.getProperties()::putIfAbsent);
    SignalGuard.initialize(NodeImpl.class);
  }

  /** For the plugins, which the library creates without saying for whom. */
  static GroupMember starting() {
    return STARTING.get();
  }

  static RpcRequestClosure replyTo(Consumer<Message> answer) {
    return new RpcRequestClosure(new Reply(answer));
  }

  NodeImpl node() {
    return node;
  }

  /** Slow. Returns false if it was stopped first. */
  synchronized boolean start(GroupMember member) {
    if (stopped) {
      return false;
    }
    pool.target = member.host().loop();
    ThreadPoolsFactory.registerThreadPool(node.getGroupId(), pool);
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    started = ScopedValue.where(STARTING, member).call(() -> node.init(options(member)));
    Invariants.check(started, "the library accepts the log");
    return true;
  }

  /** Slow. */
  synchronized void stop(Executor workers) {
    if (started && !stopped) {
      // It waits for its threads in a task on this pool.
      pool.target = workers;
      node.shutdown();
      try {
        node.join();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
    stopped = true;
  }

  private static NodeOptions options(GroupMember member) {
    NodeOptions options = new LeaseOptions(member.vouching());
    options.setFsm(member.applier());
    options.setServiceFactory(new Storage(member));
    options.setSnapshotUri("store");
    options.setSnapshotIntervalSecs(0);
    options.setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);
    options.setCatchupMargin(CATCH_UP_MARGIN_ENTRIES);
    options.setRpcInstallSnapshotTimeout(6 * HOUR_MILLIS);
    // Unused, since Outbound chooses the threads for replies; the default would start its own.
    options.setAppendEntriesExecutors(
        DefaultFixedThreadsExecutorGroupFactory.INSTANCE.newExecutorGroup(
            new ExecutorService[] {MoreExecutors.newDirectExecutorService()}));
    RaftOptions raft = options.getRaftOptions();
    raft.setElectionHeartbeatFactor(ELECTION_TIMEOUT_MILLIS / BEAT_MILLIS);
    raft.setDisruptorBufferSize(RING_SLOTS);
    raft.setMaxReplicatorInflightMsgs(APPENDS_IN_FLIGHT_MAX);
    raft.setMaxBodySize(Fragments.BYTES_MAX);
    raft.setMaxAppendBufferSize(4 * Fragments.BYTES_MAX);
    // Elections has the real delays. What is left of this is how often an unused thread wakes.
    raft.setMaxElectionDelayMs(HOUR_MILLIS);
    return options;
  }

  /**
   * The library deposes a leader whose heartbeats are answered late. On an overloaded machine its
   * successor would fare no better, so one that still hears from a majority gets longer. No read
   * depends on this lease, nor on the followers' side of it, which {@link Elections} may shorten.
   */
  private static final class LeaseOptions extends NodeOptions {
    private final Vouching vouching;

    LeaseOptions(Vouching vouching) {
      this.vouching = vouching;
    }

    @Override
    public int getElectionTimeoutMs() {
      return Elections.timeoutInScope();
    }

    @Override
    public int getLeaderLeaseTimeoutMs() {
      return vouching.hearsMajority() ? PATIENT_LEASE_MILLIS : super.getLeaderLeaseTimeoutMs();
    }
  }

  /**
   * Runs the library's odd jobs on the sockets' thread, but lets the thread that takes in proposals
   * send them itself. It then holds only the member's lock, which the library too takes first.
   */
  private static final class Pool extends ThreadPoolExecutor {
    private static final String INTAKE_THREAD = "JRaft-NodeImpl-Disruptor-";

    /** Confined to that thread. A job that another job starts is under more locks. */
    private boolean inJob;

    volatile Executor target = Runnable::run;

    Pool() {
      super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
    }

    @Override
    public void execute(Runnable task) {
      if (!Thread.currentThread().getName().startsWith(INTAKE_THREAD) || inJob) {
        target.execute(task);
        return;
      }
      inJob = true;
      try {
        task.run();
      } finally {
        inJob = false;
      }
    }
  }

  private record Storage(GroupMember member) implements JRaftServiceFactory {
    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
      return member.entries();
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
      return member.snapshots();
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
      return member.votes();
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
      return LogEntryV2CodecFactory.getInstance();
    }
  }

  private record Reply(Consumer<Message> answer) implements RpcContext {
    @Override
    public void sendResponse(Object reply) {
      answer.accept((Message) reply);
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException();
    }

    @Override
    public String getRemoteAddress() {
      return "";
    }
  }
}
