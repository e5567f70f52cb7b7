package org.branchgraph.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces this process by a fresh run of the same command. Unlike winding down threads and native
 * state one by one, that leaves nothing behind; and unlike exiting, it needs no supervisor.
 */
final class Restart {
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;
  private static final int STANDARD_STREAMS = 3;

  private Restart() {}

  /** Returns only by throwing. */
  static void now() throws Throwable {
    MethodHandle execv = Libc.function("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    Arena arena = Arena.global();
    List<String> command = command();
    MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1);
    for (int i = 0; i < command.size(); i++) {
      arguments.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i)));
    }
    closeFilesOnExec();
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    int result = (int) execv.invokeExact(arena.allocateFrom(java), arguments);
    throw new IOException("execv returned " + result);
  }

  private static List<String> command() throws IOException {
    String terminated = Files.readString(Path.of("/proc/self/cmdline"), UTF_8);
    return Splitter.on('\0').splitToList(terminated.substring(0, terminated.length() - 1));
  }

  /** Or the new run would find its own ports taken. */
  private static void closeFilesOnExec() throws Throwable {
    MethodHandle fcntl =
        Libc.function(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      for (Path file : open.toList()) {
        int descriptor = Integer.parseInt(file.getFileName().toString());
        if (descriptor >= STANDARD_STREAMS) {
          // It fails only for a file that was closed meanwhile.
          int unused = (int) fcntl.invokeExact(descriptor, F_SETFD, FD_CLOEXEC);
        }
      }
    }
  }
}
