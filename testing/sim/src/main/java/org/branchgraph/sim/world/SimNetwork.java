package org.branchgraph.sim.world;

import static org.branchgraph.sim.world.World.MICROSECOND;
import static org.branchgraph.sim.world.World.MILLISECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.net.Network;
import org.jspecify.annotations.Nullable;

/**
 * The wires between hosts. Every message takes its own random time, so they overtake each other.
 */
public final class SimNetwork {
  /** Decides the fate of single calls and answers, for tests that count them or stage a race. */
  @FunctionalInterface
  public interface Tap {
    long DROP = -1;

    /** Returns how many milliseconds to hold the frame back, or {@link #DROP}. */
    long intercept(String from, String to, byte[] frame);
  }

  private record Wire(String from, String to) {}

  private final World world;
  private final Map<String, Host> hosts = new HashMap<>();
  private final Map<String, Set<SimPort>> connections = new HashMap<>();
  private final Set<Wire> cuts = new HashSet<>();
  private final List<Tap> taps = new ArrayList<>();
  private double lossChance;
  private boolean firewalls;
  private double delayChance;
  private long delayMillisMax;
  private long roundTripNanos;

  SimNetwork(World world) {
    this.world = world;
  }

  /** Loses all that one host sends to another. The other direction still works. */
  public void cut(String from, String to) {
    cuts.add(new Wire(from, to));
  }

  public void mend(String from, String to) {
    cuts.remove(new Wire(from, to));
  }

  /** Cuts both directions between the sides. A host on neither side still reaches both. */
  public void partition(Collection<String> side, Collection<String> otherSide) {
    for (String one : side) {
      for (String other : otherSide) {
        cut(one, other);
        cut(other, one);
      }
    }
  }

  public void setLoss(double chance) {
    lossChance = chance;
  }

  /** Holds back that share of all messages, each for up to the given time. */
  public void setDelay(double chance, long millisMax) {
    delayChance = chance;
    delayMillisMax = millisMax;
  }

  /** Sets all hosts so far apart. Each way then varies by half of its mean. */
  public void setRoundTripMillis(long millis) {
    roundTripNanos = millis * MILLISECOND;
  }

  /** Ends every cut, loss and delay. Taps stay. */
  public void heal() {
    cuts.clear();
    lossChance = 0;
    delayChance = 0;
  }

  /** Installs a tap, and returns what removes it. */
  public Runnable tap(Tap tap) {
    taps.add(tap);
    return () -> taps.remove(tap);
  }

  public boolean reaches(String from, String to) {
    return cuts.isEmpty() || from.equals(to) || !cuts.contains(new Wire(from, to));
  }

  public boolean connects(String from, String to) {
    return reaches(from, to) && reaches(to, from) && processAt(to) != null;
  }

  /** From now on no node can see another's process, and a cut refuses connections. */
  public void putFirewallsBetweenMachines() {
    firewalls = true;
  }

  boolean refuses(String from, String to) {
    return reaches(from, to) && reaches(to, from) ? processAt(to) == null : firewalls;
  }

  boolean showsGone(String from, String to) {
    return !firewalls && refuses(from, to);
  }

  void attach(Host host) {
    hosts.put(host.address(), host);
  }

  void send(SimPort sender, String to, byte[] frame) {
    String from = sender.self();
    world.trace(Arrays.hashCode(frame));
    long heldMillis = 0;
    for (Tap tap : sender.traffic() == Traffic.CALLS ? List.copyOf(taps) : List.<Tap>of()) {
      long verdict = tap.intercept(from, to, frame);
      if (verdict == Tap.DROP) {
        return;
      }
      heldMillis += verdict;
    }
    if (!reaches(from, to)) {
      return;
    }
    RandomSource random = sender.randomTo(to);
    if (!random.chance(lossChance)) {
      Long revival = sender.revival();
      Runnable arrival = () -> deliver(sender, revival, to, frame);
      if (heldMillis == 0 && betweenMachines(sender, to) instanceof SimConnection connection) {
        connection.send(arrival);
      } else {
        world.after(heldMillis * MILLISECOND + travelNanos(random), arrival);
      }
    } else if (random.chance(0.5)) {
      reportLoss(sender, to);
    }
  }

  private @Nullable SimConnection betweenMachines(SimPort sender, String to) {
    if (sender.host().machine() instanceof Machine near
        && hosts.get(to) instanceof Host host
        && host.machine() instanceof Machine far
        && !near.equals(far)) {
      return sender.connections.computeIfAbsent(
          to,
          unused ->
              new SimConnection(
                  world,
                  sender.randomTo(to),
                  near,
                  far,
                  host::countPacket,
                  () -> reportLoss(sender, to)));
    }
    return null;
  }

  void closeConnections(Host host) {
    Set<SimPort> peers = connections.remove(host.address());
    for (SimPort peer : peers == null ? List.<SimPort>of() : peers) {
      reportLoss(peer, host.address());
    }
  }

  private void deliver(SimPort sender, @Nullable Long revival, String to, byte[] frame) {
    SimProcess receiver = processAt(to);
    Network.Listener listener =
        receiver == null ? null : receiver.port(sender.traffic()).listener();
    if (receiver == null || listener == null || receiver.turnsAway(sender.self(), revival)) {
      reportLoss(sender, to);
    } else {
      connections.computeIfAbsent(to, unused -> new LinkedHashSet<>()).add(sender);
      listener.received(sender.self(), receiver.filtered(sender.traffic(), frame));
    }
  }

  private void reportLoss(SimPort port, String peer) {
    RandomSource random = port.randomTo(peer);
    if (reaches(peer, port.self()) && !random.chance(lossChance)) {
      world.after(
          travelNanos(random),
          () -> {
            Network.Listener listener = port.listener();
            if (listener != null) {
              listener.lost(peer);
            }
          });
    }
  }

  private @Nullable SimProcess processAt(String address) {
    Host host = hosts.get(address);
    return host == null ? null : host.process();
  }

  long travelNanos(RandomSource random) {
    long held = random.chance(delayChance) ? random.nextLong(delayMillisMax + 1) : 0;
    long distance =
        roundTripNanos == 0 ? 0 : random.nextLong(roundTripNanos / 4, roundTripNanos * 3 / 4);
    return held * MILLISECOND + distance + random.nextLong(50 * MICROSECOND, 700 * MICROSECOND);
  }
}
