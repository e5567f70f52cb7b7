package org.branchgraph.sim.world;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.branchgraph.core.net.Identity;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.raft.Background;
import org.jspecify.annotations.Nullable;

/** One life of a node, from boot to crash: its lanes, its threads and its end of the network. */
public final class SimProcess {
  private final Host host;
  private final RandomSource random;
  private final List<SimLane> lanes = new ArrayList<>();
  private final Promise<Done> ended = new Promise<>();
  private long nanosOrigin;
  private final Map<Traffic, SimPort> ports = new EnumMap<>(Traffic.class);
  private final SimBackground background;
  private final HeapWatch heap;
  private UnaryOperator<byte[]> filter = frame -> frame;
  private @Nullable Identity identity;
  private boolean paused;
  private long workerMillis;

  SimProcess(Host host, RandomSource random) {
    this.host = host;
    this.random = random;
    nanosOrigin = random.nextLong(-(1L << 50), 1L << 50);
    background = new SimBackground(this);
    heap = new HeapWatch(host.world());
  }

  public Host host() {
    return host;
  }

  /** A source for one of its parts. */
  public RandomSource newRandom(String part) {
    return random.child(part);
  }

  public Lane newLane() {
    SimLane lane = new SimLane(this, host.address() + "/" + lanes.size());
    lanes.add(lane);
    return lane;
  }

  /** Makes each piece of work that a lane offloads take so much longer. */
  public void setWorkerMillis(long millis) {
    workerMillis = millis;
  }

  long workerMillis() {
    return workerMillis;
  }

  /** Freezes every lane. Frames and timers pile up, and time goes on. */
  public void pause() {
    paused = true;
  }

  /** Freezes it for so long, together with its monotonic clock. Waits. */
  public void suspend(long millis) {
    pause();
    long before = nanos();
    host.world().sleep(millis);
    nanosOrigin -= nanos() - before;
    resume();
  }

  public void resume() {
    paused = false;
    lanes.forEach(SimLane::wake);
  }

  /** Neither paused nor ended. */
  public boolean isRunning() {
    return !paused && !ended.isDone();
  }

  public Promise<Done> ended() {
    return ended;
  }

  public Network network(Traffic traffic) {
    return port(traffic);
  }

  /** From now on it turns away the nodes of other revivals, as the real transport does. */
  public void identify(Identity own) {
    identity = own;
  }

  /** Null while it belongs to no cluster. */
  @Nullable Long revival() {
    return identity == null || identity.cluster() == 0 ? null : identity.revival();
  }

  /** Whether it refuses a frame that was sent in that revival. */
  boolean turnsAway(String node, @Nullable Long revival) {
    if (identity != null && identity.shutsOut(node.hashCode())) {
      identity.turnedAway(node, node.hashCode());
      return true;
    } else if (identity == null
        || revival == null
        || revival() == null
        || revival == identity.revival()) {
      return false;
    }
    identity.turnedAway(node);
    return true;
  }

  public HeapWatch heap() {
    return heap;
  }

  public Background background() {
    return background;
  }

  /** Lets the frames that arrive for its logs be changed first. */
  public void filter(UnaryOperator<byte[]> newFilter) {
    filter = newFilter;
  }

  /** Runs the check after each task of one of its lanes, until it returns false. */
  public void afterEachTask(Lane lane, BooleanSupplier check) {
    lanes.get(lanes.indexOf(lane)).afterEachTask(check);
  }

  SimPort port(Traffic traffic) {
    return ports.computeIfAbsent(traffic, unused -> new SimPort(this, traffic));
  }

  byte[] filtered(Traffic traffic, byte[] frame) {
    return traffic == Traffic.CALLS || traffic == Traffic.REJOIN ? frame : filter.apply(frame);
  }

  long nanos() {
    return nanosOrigin + host.world().nanos();
  }

  void end() {
    background.stop();
    ended.complete(Done.DONE);
  }
}
