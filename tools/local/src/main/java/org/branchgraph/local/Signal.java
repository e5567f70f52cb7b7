package org.branchgraph.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Sent by a system call: starting a program for it takes as long as a short pause lasts. */
enum Signal {
  CONT(18),
  STOP(19);

  @SuppressWarnings("restricted")
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Does nothing to a process that has ended. */
  void sendTo(ProcessHandle process) {
    int result;
    try {
      result = (int) KILL.invokeExact(Math.toIntExact(process.pid()), number);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    if (result != 0 && process.isAlive()) {
      throw new IllegalStateException("this user may not signal process " + process.pid());
    }
  }
}
