package org.branchgraph.sim.world;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** One life of a node, from boot to crash: its lanes and its end of the network. */
public final class SimProcess implements Network {
  private final Host host;
  private final List<SimLane> lanes = new ArrayList<>();
  private final Promise<Done> ended = new Promise<>();
  private final long nanosOrigin;
  private @Nullable Listener listener;
  private boolean paused;

  SimProcess(Host host) {
    this.host = host;
    nanosOrigin = host.world().random().nextLong(-(1L << 50), 1L << 50);
  }

  public Host host() {
    return host;
  }

  public Lane newLane() {
    SimLane lane = new SimLane(this, host.address() + "/" + lanes.size());
    lanes.add(lane);
    return lane;
  }

  /** Freezes every lane. Frames and timers pile up, and time goes on. */
  public void pause() {
    paused = true;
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

  @Override
  public String self() {
    return host.address();
  }

  @Override
  public void send(String node, byte[] frame) {
    host.world().network().send(this, node, frame);
  }

  @Override
  public boolean reaches(String node) {
    return host.world().network().connects(self(), node);
  }

  @Override
  public void listen(Listener listener) {
    this.listener = listener;
  }

  @Nullable Listener listener() {
    return ended.isDone() ? null : listener;
  }

  long nanos() {
    return nanosOrigin + host.world().nanos();
  }

  void end() {
    ended.complete(Done.DONE);
  }
}
