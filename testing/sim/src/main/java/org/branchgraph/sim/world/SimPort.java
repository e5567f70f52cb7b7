package org.branchgraph.sim.world;

import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.net.Network;
import org.jspecify.annotations.Nullable;

/** A process's connections for one kind of traffic. */
final class SimPort implements Network {

  /** By peer. Only hosts on a {@link Machine} have any. */
  final Map<String, SimConnection> connections = new HashMap<>();

  private final Map<String, RandomSource> randomByPeer = new HashMap<>();
  private final SimProcess process;
  private final Traffic traffic;
  private @Nullable Listener listener;

  SimPort(SimProcess process, Traffic traffic) {
    this.process = process;
    this.traffic = traffic;
  }

  @Override
  public String self() {
    return process.host().address();
  }

  @Override
  public void send(String node, byte[] frame) {
    process.host().world().network().send(this, node, frame);
  }

  @Override
  public boolean reaches(String node) {
    return process.host().world().network().connects(self(), node);
  }

  @Override
  public void probe(String node, Runnable ifRefused) {
    SimNetwork network = process.host().world().network();
    if (network.refuses(self(), node)) {
      ifRefused.run();
    }
  }

  @Override
  public void proveGone(String node, Runnable ifGone) {
    if (process.host().world().network().showsGone(self(), node)) {
      ifGone.run();
    }
  }

  @Override
  public void listen(Listener newListener) {
    listener = newListener;
  }

  /** Null if its frames pass whatever their receiver's revival is. */
  @Nullable Long revival() {
    return traffic == Traffic.REJOIN ? null : process.revival();
  }

  /** Decides the delays and losses of what it sends there. */
  RandomSource randomTo(String peer) {
    return randomByPeer.computeIfAbsent(peer, unused -> process.newRandom(traffic + " to " + peer));
  }

  Host host() {
    return process.host();
  }

  Traffic traffic() {
    return traffic;
  }

  @Nullable Listener listener() {
    return process.ended().isDone() ? null : listener;
  }
}
