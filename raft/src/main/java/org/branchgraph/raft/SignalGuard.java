package org.branchgraph.raft;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Gives SIGUSR2 back to the JVM, which samples its threads with it. The library takes that signal
 * when it is loaded, to dump its state into the working directory, and has no setting against it.
 */
@SuppressWarnings("restricted")
final class SignalGuard {
  private static final int SIGUSR2 = 12;

  /** More than the size of {@code struct sigaction}. */
  private static final int ACTION_BYTES = 256;

  private SignalGuard() {}

  /** Initializes the class, and leaves the signal's handler as it was. */
  static void initialize(Class<?> taker) {
    Linker linker = Linker.nativeLinker();
    MethodHandle sigaction =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("sigaction"),
            FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment original = arena.allocate(ACTION_BYTES, Long.BYTES);
      sigaction.invokeExact(SIGUSR2, MemorySegment.NULL, original);
      Class.forName(taker.getName());
      sigaction.invokeExact(SIGUSR2, original, MemorySegment.NULL);
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new AssertionError(e);
    }
  }
}
