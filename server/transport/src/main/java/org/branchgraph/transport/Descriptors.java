package org.branchgraph.transport;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Shares of the process's limit on open files. The last quarter is for peers and the log. */
public final class Descriptors {
  private static final int LIMIT =
      Ints.saturatedCast(
          ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount());

  public static final int FOR_STORE = LIMIT / 4;
  public static final int FOR_CLIENTS = LIMIT / 4;

  /** The port for clients and that for peers have one each. */
  public static final int FOR_LOBBY = LIMIT / 8;

  private Descriptors() {}
}
