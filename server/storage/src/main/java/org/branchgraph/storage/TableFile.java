package org.branchgraph.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.branchgraph.storage.LibC.link;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A table's file, of which the kernel reads ahead only after large reads. Left to itself, it takes
 * two neighbouring blocks for the start of a scan. Java gives no descriptor to advise it with.
 */
final class TableFile implements TableFolder.Input {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int FADV_RANDOM = 1;
  private static final int FADV_WILLNEED = 3;
  private static final int EINTR = 4;

  /** A scan soon reads so much at a time. */
  private static final int LARGE_READ_BYTES = 64 << 10;

  private static final int PIECE_BYTES = 256 << 10;
  private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
  private static final MethodHandle OPEN =
      link(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          ERRNO,
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle PREAD =
      link(
          "pread",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG),
          ERRNO);
  private static final MethodHandle FADVISE =
      link(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private final Arena arena = Arena.ofShared();

  /** Never read, since a page fault would hold up the JVM's next safepoint. */
  private final MemorySegment mapping;

  private final int descriptor;

  TableFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      descriptor = open(file);
    } catch (IOException e) {
      arena.close();
      throw e;
    }
    advise(0, 0, FADV_RANDOM);
  }

  private static int open(Path file) throws IOException {
    try (Arena call = Arena.ofConfined()) {
      MemorySegment errno = call.allocate(Linker.Option.captureStateLayout());
      int opened =
          (int) OPEN.invokeExact(errno, call.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
      if (opened < 0) {
        throw new IOException(file + ": " + describe(errno));
      }
      return opened;
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static String describe(MemorySegment errno) {
    return "errno " + errno.get(JAVA_INT, 0);
  }

  @Override
  public long size() {
    return mapping.byteSize();
  }

  @Override
  public boolean isInMemory(long offset, int length) {
    return mapping.asSlice(offset, length).isLoaded();
  }

  @Override
  public int read(ByteBuffer into, long offset) throws IOException {
    long wanted = Math.min(into.remaining(), PIECE_BYTES);
    if (wanted >= LARGE_READ_BYTES) {
      advise(offset, wanted + PIECE_BYTES, FADV_WILLNEED);
    }
    try (Arena call = Arena.ofConfined()) {
      MemorySegment errno = call.allocate(Linker.Option.captureStateLayout());
      MemorySegment piece = call.allocate(wanted);
      long read = (long) PREAD.invokeExact(errno, descriptor, piece, wanted, offset);
      if (read < 0 && errno.get(JAVA_INT, 0) != EINTR) {
        throw new IOException(describe(errno));
      }
      int length = (int) Math.max(0, read);
      into.put(piece.asByteBuffer().limit(length));
      return read == 0 ? -1 : length;
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** It is only advice, so a refusal changes nothing. */
  private void advise(long offset, long length, int advice) {
    try {
      int _ = (int) FADVISE.invokeExact(descriptor, offset, length, advice);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Nobody may be reading. A second call fails before it can close another's descriptor. */
  @Override
  public void close() {
    arena.close();
    try {
      int _ = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
