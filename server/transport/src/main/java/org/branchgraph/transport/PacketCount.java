package org.branchgraph.transport;

import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Counts the TCP segments that have reached this process, bare acknowledgements included. Linux
 * counts them for each socket, so a socket that has closed counts up to the last look at it.
 */
public final class PacketCount {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  /** Of {@code tcpi_segs_in} in {@code struct tcp_info}. */
  private static final int SEGMENTS_IN_OFFSET = 140;

  private final ByteBuffer info =
      ByteBuffer.allocateDirect(SEGMENTS_IN_OFFSET + Integer.BYTES).order(ByteOrder.nativeOrder());
  private Map<String, Integer> lastSeen = Map.of();
  private long total;

  public synchronized long received() {
    Map<String, Integer> seen = new HashMap<>();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      descriptors.forEach(descriptor -> lookAt(descriptor, seen));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    seen.forEach((socket, count) -> total += Math.max(0, count - lastSeen.getOrDefault(socket, 0)));
    lastSeen = seen;
    return total;
  }

  private void lookAt(Path descriptor, Map<String, Integer> seen) {
    try {
      // This has the socket's inode, which tells it from an earlier one with the same descriptor.
      String name = Files.readSymbolicLink(descriptor).toString();
      if (name.startsWith("socket:")) {
        new Socket(Integer.parseInt(descriptor.getFileName().toString()))
            .getRawOpt(IPPROTO_TCP, TCP_INFO, info.clear());
        seen.put(name, info.getInt(SEGMENTS_IN_OFFSET));
      }
    } catch (IOException | ChannelException e) {
      // It has just been closed, or is not one of TCP's.
    }
  }
}
