package org.branchgraph.raft;

import static java.lang.Integer.parseInt;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.wal.LocalFolder;
import org.branchgraph.raft.wal.Tallies;
import org.branchgraph.transport.Certificates;
import org.branchgraph.transport.Traffic;
import org.branchgraph.transport.Transport;

/** A node with real sockets and a real log. Stopping it loses what its store has not flushed. */
final class TestNode implements RaftReplication.Alarms {
  /** A round for every segment or hundred records, and no waiting for members that are behind. */
  static final Checkpoints.Policy EAGER =
      new Checkpoints.Policy(1, 100, Duration.ofHours(1), 0, 50);

  /** An address for each node, so that no other socket takes its port while it is down. */
  private static final AtomicInteger HOSTS = new AtomicInteger();

  final String address;
  final Path logFolder;
  final Path tally;
  final Map<Integer, RecordingMachine> journals = new ConcurrentHashMap<>();
  private final Certificates certificates;
  private final Queue<Throwable> errors;
  MemoryStore store = new MemoryStore();
  Checkpoints.Policy policy = Checkpoints.Policy.DEFAULT;
  TestLane lane;
  volatile String outdated;
  volatile Throwable failure;
  volatile boolean expectsFailure;
  private EventLoopGroup sockets;
  private Transport transport;
  private RaftReplication replication;

  TestNode(Path logFolder, Certificates certificates, Queue<Throwable> errors) throws IOException {
    this.logFolder = logFolder;
    tally = logFolder.resolveSibling(logFolder.getFileName() + ".tally");
    this.certificates = certificates;
    this.errors = errors;
    String host = "127.22.0." + (1 + HOSTS.getAndIncrement() % 250);
    address = host + ":" + freePort(InetAddress.getByName(host));
  }

  private static int freePort(InetAddress host) throws IOException {
    String[] range = System.getenv().getOrDefault("BRANCHGRAPH_PORTS", "10000-19999").split("-");
    for (int tries = 1; ; tries++) {
      int port = ThreadLocalRandom.current().nextInt(parseInt(range[0]), parseInt(range[1]) + 1);
      try (ServerSocket free = new ServerSocket(port, 1, host)) {
        return port;
      } catch (BindException taken) {
        if (tries == 100) {
          throw taken;
        }
      }
    }
  }

  Member member(int incarnation) {
    return MemberNames.member(address, incarnation);
  }

  boolean isUp() {
    return replication != null;
  }

  void start() throws IOException {
    outdated = null;
    failure = null;
    sockets = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    transport = new Transport(address, certificates, List.of(sockets.next()));
    try {
      replication =
          new RaftReplication(
              new LocalFolder(logFolder, new Tallies(tally, null, false), false),
              new Wires(
                  transport.network(Traffic.LOG),
                  transport.network(Traffic.PULSE),
                  transport.network(Traffic.BULK)),
              store,
              this,
              policy);
    } catch (IOException e) {
      closeSockets();
      throw e;
    }
    lane = new TestLane(errors::add);
  }

  /** Founds the group if it is among the founders and the store has nothing of it. */
  RecordingMachine open(int group, Member self, List<Member> founders) {
    RecordingMachine journal = new RecordingMachine(group, store, founders);
    if (journal.applied == 0 && founders.contains(self)) {
      journal.found();
    }
    return open(group, self, journal);
  }

  RecordingMachine open(int group, Member self, RecordingMachine journal) {
    lane.call(() -> journal.log = replication.open(group, self, lane, journal));
    replication.noteAllOpen();
    journals.put(group, journal);
    return journal;
  }

  EntryLog entries(int group) {
    return replication.log(group);
  }

  boolean mayBeOld() {
    return replication.mayBeOld();
  }

  void silence() {
    replication.silence();
  }

  /** To its peers this is a crash: the sockets close without a word. */
  void stop() {
    if (isUp()) {
      journals.clear();
      replication.silence();
      replication.close();
      lane.close();
      closeSockets();
      replication = null;
      store = store.afterCrash();
    }
  }

  private void closeSockets() {
    transport.close();
    sockets.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  List<Path> logFiles(String suffix) {
    try (Stream<Path> files = Files.list(logFolder)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void wipe() throws IOException {
    MoreFiles.deleteRecursively(logFolder, RecursiveDeleteOption.ALLOW_INSECURE);
    store = new MemoryStore();
  }

  /** A copy of the disk, which can be put back. */
  record Backup(Path folder, MemoryStore store) {}

  Backup backUp() throws IOException {
    Path copy = Files.createTempDirectory(logFolder.getParent(), "backup");
    for (Path file : logFiles("")) {
      if (!file.toString().endsWith(".spare")) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return new Backup(copy, store.afterCrash());
  }

  void restore(Backup backup) throws IOException {
    wipe();
    Files.move(backup.folder(), logFolder);
    store = backup.store();
  }

  @Override
  public void outdated(String evidence) {
    outdated = evidence;
  }

  @Override
  public void failed(Throwable cause) {
    failure = cause;
    if (!expectsFailure) {
      errors.add(cause);
    }
  }
}
