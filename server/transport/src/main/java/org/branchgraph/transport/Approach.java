package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The dials to one peer, until it has shaken hands with one. It belongs to the loop for handshakes.
 *
 * <p>A frozen peer's kernel queues each connection, and once its queue is full it drops dials, just
 * as a cut does. So one dial goes ahead while the others wait, and it stays open however long the
 * peer is silent. For as long as its kernel answers on that, the peer is in reach.
 */
final class Approach {
  private final IoEventLoop loop;
  private final Consumer<List<Dial>> ended;
  private final long beganNanos = System.nanoTime();
  private final List<Dial> ahead = new ArrayList<>();
  private final List<Dial> waiting = new ArrayList<>();
  private long nextDialNanos = beganNanos;

  /**
   * @param ended is given the dials that must begin a new approach
   */
  Approach(IoEventLoop loop, Consumer<List<Dial>> ended) {
    this.loop = loop;
    this.ended = ended;
  }

  void add(Dial dial) {
    long now = System.nanoTime();
    if (isHeard()) {
      dial.noteReach(true);
    }
    if (now - nextDialNanos >= 0) {
      // Ever more seldom, another goes: the name may have moved, or a proxy may hold the first.
      nextDialNanos =
          now + Math.max(MILLISECONDS.toNanos(Transport.HANDSHAKE_MILLIS_MAX), now - beganNanos);
      ahead.add(dial);
      dial.goAhead(this);
    } else {
      waiting.add(dial);
      loop.schedule(() -> giveUp(dial), Transport.HANDSHAKE_MILLIS_MAX, MILLISECONDS);
    }
  }

  /** The peer's kernel has accepted one. */
  void connected() {
    waiting.forEach(dial -> dial.noteReach(true));
  }

  /** The peer itself has answered one. */
  void answered() {
    List<Dial> next = end();
    ended.accept(List.of());
    // Later, since the socket that calls is using this thread's buffers.
    loop.execute(() -> next.forEach(Dial::connect));
  }

  void closed(Dial dial) {
    ahead.remove(dial);
    if (!ahead.isEmpty()) {
      return;
    }
    List<Dial> next = end();
    if (dial.isConnected()) {
      ended.accept(next);
    } else {
      ended.accept(List.of());
      next.forEach(Dial::closed);
    }
  }

  boolean isHeard() {
    return ahead.stream().anyMatch(Dial::isConnected);
  }

  private void giveUp(Dial dial) {
    if (waiting.remove(dial)) {
      dial.giveUp();
    }
  }

  private List<Dial> end() {
    List<Dial> next = List.copyOf(waiting);
    waiting.clear();
    ahead.forEach(Dial::leaveApproach);
    return next;
  }
}
