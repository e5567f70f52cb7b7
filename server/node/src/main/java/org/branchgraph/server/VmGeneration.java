package org.branchgraph.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The counter that a hypervisor changes whenever it loads this machine from a snapshot. Such a
 * machine has gone back together with its memory, so nothing on it could show that. Linux has the
 * counter in the page of a vmclock device, where reading it is one load. Thread-safe.
 */
@SuppressWarnings("restricted")
final class VmGeneration {
  static final VmGeneration NONE = new VmGeneration(null, () -> {});

  private static final Logger LOG = LoggerFactory.getLogger(VmGeneration.class);

  // From struct vmclock_abi, in Linux's vmclock-abi.h.
  private static final int MAGIC = 0x4b4c4356;
  private static final int FLAGS_OFFSET = 24;
  private static final long HAS_COUNTER = 1 << 8;
  private static final long COUNTER_OFFSET = 104;
  private static final long BYTES = COUNTER_OFFSET + Long.BYTES;

  private static final int O_RDONLY = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;
  private static final long WATCH_MILLIS = 100;
  private static final VarHandle LONG = JAVA_LONG.varHandle();

  private final @Nullable MemorySegment page;
  private final long atStart;
  private final Runnable restart;

  private VmGeneration(@Nullable MemorySegment page, Runnable restart) {
    this.page = page;
    this.restart = restart;
    atStart = page == null ? 0 : counterIn(page);
  }

  /**
   * @param restart never returns
   */
  static VmGeneration open(Path device, Runnable restart) {
    if (!Files.exists(device)) {
      return NONE;
    }
    MemorySegment page = map(device);
    if (page == null
        || page.get(JAVA_INT, 0) != MAGIC
        || (page.get(JAVA_LONG, FLAGS_OFFSET) & HAS_COUNTER) == 0) {
      LOG.warn(
          "{} cannot be read or has no generation counter, so a resume from a snapshot with memory"
              + " would go unnoticed",
          device);
      return NONE;
    }
    LOG.info("Watching the generation counter in {}", device);
    return new VmGeneration(page, restart);
  }

  /** A file channel maps nothing past a file's size, which for a device is 0. */
  private static @Nullable MemorySegment map(Path device) {
    if (Files.isRegularFile(device) && device.toFile().length() < BYTES) {
      return null;
    }
    try (Arena arena = Arena.ofConfined()) {
      int file =
          (int)
              Libc.function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                  .invokeExact(arena.allocateFrom(device.toString()), O_RDONLY);
      MemorySegment page =
          (MemorySegment)
              Libc.function(
                      "mmap",
                      FunctionDescriptor.of(
                          ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG))
                  .invokeExact(MemorySegment.NULL, BYTES, PROT_READ, MAP_SHARED, file, 0L);
      int unused =
          (int) Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).invokeExact(file);
      return page.address() == MAP_FAILED ? null : page.reinterpret(BYTES);
    } catch (Throwable e) {
      throw new AssertionError("a call of the C library throws nothing", e);
    }
  }

  private static long counterIn(MemorySegment page) {
    return (long) LONG.getVolatile(page, COUNTER_OFFSET);
  }

  /**
   * Call it before the log is opened. A tally of another generation is emptied, not deleted, since
   * a missing one may be taken for a harmless boot.
   */
  void breakSealOfAnother(Path tally) throws IOException {
    Path noted = tally.resolveSibling(tally.getFileName() + ".generation");
    String current = Long.toString(atStart);
    if (page != null) {
      if (Files.exists(noted) && !Files.readString(noted).equals(current)) {
        LOG.warn("This machine was loaded from a snapshot, so its folder may be old");
        Files.write(tally, new byte[0]);
      }
      Files.writeString(noted, current);
    }
  }

  /** Returns only if the machine has not been loaded from a snapshot since the start. */
  void requireSame() {
    if (page != null && counterIn(page) != atStart) {
      restart.run();
    }
  }

  /** For sessions that are open already, on a node that sends nothing. */
  void watch(Lane lane) {
    if (page != null) {
      lane.execute(() -> lane.every(WATCH_MILLIS, this::requireSame));
    }
  }

  /** No vote, entry or acknowledgement of a later generation leaves by the returned network. */
  Network guard(Network wire) {
    return page == null ? wire : new Guarded(wire, this);
  }

  private record Guarded(Network wire, VmGeneration generation) implements Network {
    @Override
    public String self() {
      return wire.self();
    }

    @Override
    public void send(String node, byte[] frame) {
      generation.requireSame();
      wire.send(node, frame);
    }

    @Override
    public boolean reaches(String node) {
      return wire.reaches(node);
    }

    @Override
    public void probe(String node, Runnable ifRefused) {
      wire.probe(node, ifRefused);
    }

    @Override
    public void proveGone(String node, Runnable ifGone) {
      wire.proveGone(node, ifGone);
    }

    @Override
    public void listen(Listener listener) {
      wire.listen(listener);
    }
  }
}
