package org.branchgraph.transport;

import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Counts this process's TCP segments, bare acknowledgements included. Linux counts them for each
 * socket, so a socket that has closed counts up to the last look at it. Use one for each figure.
 */
public final class PacketCount {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  // Of tcpi_total_retrans, tcpi_segs_out and tcpi_segs_in in struct tcp_info.
  private static final int RESENT_OFFSET = 100;
  private static final int SEGMENTS_OUT_OFFSET = 136;
  private static final int SEGMENTS_IN_OFFSET = 140;

  /** As many connections as one peer keeps busy. */
  private static final int WORST_LEFT_OUT = 3;

  private static final int SENT_MIN = 100;

  private record Segments(int received, int sent, int resent) {
    static final Segments NONE = new Segments(0, 0, 0);

    Segments since(Segments earlier) {
      return new Segments(
          Math.max(0, received - earlier.received),
          Math.max(0, sent - earlier.sent),
          Math.max(0, resent - earlier.resent));
    }
  }

  private final ByteBuffer info =
      ByteBuffer.allocateDirect(SEGMENTS_IN_OFFSET + Integer.BYTES).order(ByteOrder.nativeOrder());
  private Map<String, Segments> lastSeen = Map.of();
  private long total;

  public synchronized long received() {
    total += sinceLastLook().stream().mapToLong(Segments::received).sum();
    return total;
  }

  /**
   * Of the segments sent since the last call. It leaves out the few worst sockets, since their loss
   * may be the other end's.
   */
  public synchronized double resentShare() {
    List<Segments> most =
        sinceLastLook().stream()
            .sorted(Comparator.comparingInt(Segments::resent).reversed())
            .skip(WORST_LEFT_OUT)
            .toList();
    double sent = most.stream().mapToLong(Segments::sent).sum();
    return most.stream().mapToLong(Segments::resent).sum() / Math.max(sent, SENT_MIN);
  }

  private List<Segments> sinceLastLook() {
    Map<String, Segments> seen = new HashMap<>();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      descriptors.forEach(descriptor -> lookAt(descriptor, seen));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<String, Segments> before = lastSeen;
    lastSeen = seen;
    return seen.entrySet().stream()
        .map(each -> each.getValue().since(before.getOrDefault(each.getKey(), Segments.NONE)))
        .toList();
  }

  private void lookAt(Path descriptor, Map<String, Segments> seen) {
    try {
      // This has the socket's inode, which tells it from an earlier one with the same descriptor.
      String name = Files.readSymbolicLink(descriptor).toString();
      if (name.startsWith("socket:")) {
        new Socket(Integer.parseInt(descriptor.getFileName().toString()))
            .getRawOpt(IPPROTO_TCP, TCP_INFO, info.clear());
        seen.put(
            name,
            new Segments(
                info.getInt(SEGMENTS_IN_OFFSET),
                info.getInt(SEGMENTS_OUT_OFFSET),
                info.getInt(RESENT_OFFSET)));
      }
    } catch (IOException | ChannelException e) {
      // It has just been closed, or is not one of TCP's.
    }
  }
}
