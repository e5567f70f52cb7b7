package org.branchgraph.sim.world;

import static org.branchgraph.sim.world.World.MILLISECOND;

import java.util.ArrayList;
import java.util.List;

/**
 * One direction of a TCP connection between two {@link Machine}s, as far as it decides the number
 * of packets. The frames of one turn share a packet. A packet after a pause is acknowledged by one
 * of its own. A lost one is sent again, with all that has gathered behind it, until the kernel
 * gives up. The next frame then needs a handshake.
 */
final class SimConnection {
  private static final long DELAYED_ACK_NANOS = 40 * MILLISECOND;
  private static final long RETRANSMISSION_NANOS = 200 * MILLISECOND;

  /** So many take about the 2 s for which the transport lets the kernel try. */
  private static final int LOSSES_MAX = 4;

  private static final int HANDSHAKE_PACKETS = 8;

  private final World world;
  private final RandomSource random;
  private final Machine from;
  private final Machine to;
  private final Runnable countPacket;
  private final Runnable broken;
  private List<Runnable> unsent = new ArrayList<>();
  private long lastPacketNanos;
  private int lossesInARow;
  private boolean flushDue;
  private boolean open;

  SimConnection(
      World world,
      RandomSource random,
      Machine from,
      Machine to,
      Runnable countPacket,
      Runnable broken) {
    this.world = world;
    this.random = random;
    this.from = from;
    this.to = to;
    this.countPacket = countPacket;
    this.broken = broken;
  }

  void send(Runnable arrival) {
    unsent.add(arrival);
    if (!flushDue) {
      flushDue = true;
      world.after(0, this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    if (unsent.isEmpty()) {
      return;
    }
    List<Runnable> packet = unsent;
    unsent = new ArrayList<>();
    if (!open) {
      shakeHands();
    }
    long wait = from.sendPacket();
    if (wait == Machine.DROPPED) {
      lose(packet);
    } else {
      world.after(wait + world.network().travelNanos(random), () -> arrive(packet));
    }
  }

  private void shakeHands() {
    open = true;
    for (Machine end : List.of(from, to)) {
      end.compute(Machine.HANDSHAKE_NANOS);
      for (int i = 0; i < HANDSHAKE_PACKETS; i++) {
        end.receivePacket();
      }
    }
  }

  private void arrive(List<Runnable> packet) {
    countPacket.run();
    long wait = to.receivePacket();
    if (wait == Machine.DROPPED) {
      lose(packet);
      return;
    }
    lossesInARow = 0;
    if (world.nanos() - lastPacketNanos > DELAYED_ACK_NANOS) {
      to.receivePacket();
      from.receivePacket();
    }
    lastPacketNanos = world.nanos();
    world.after(wait, () -> packet.forEach(Runnable::run));
  }

  /** A first loss is noticed as soon as another packet follows. Later ones wait for the timer. */
  private void lose(List<Runnable> packet) {
    if (++lossesInARow > LOSSES_MAX) {
      lossesInARow = 0;
      unsent.clear();
      open = false;
      broken.run();
      return;
    }
    unsent.addAll(0, packet);
    if (flushDue) {
      lossesInARow--;
    } else {
      flushDue = lossesInARow > 1;
      world.after(RETRANSMISSION_NANOS << Math.max(0, lossesInARow - 2), this::flush);
    }
  }
}
