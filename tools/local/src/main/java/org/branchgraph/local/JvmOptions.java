package org.branchgraph.local;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sizes each node's JVM to its share of this machine. The node sizes itself from its JVM. */
final class JvmOptions {
  /** What any JVM that runs Branchgraph needs; bin/branchgraph passes the same. */
  static final List<String> REQUIRED =
      List.of(
          "--add-opens=java.base/jdk.internal.vm=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dcom.google.protobuf.use_unsafe_pre22_gencode",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+PerfDisableSharedMem");

  /** For processes that would spend more on the optimizing compiler than it gave back. */
  static final List<String> FRUGAL = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  /**
   * A third of the compiler's work, for code that is an eighth slower. With full inlining, the
   * compiler takes half of a small node for minutes. bin/branchgraph passes the same.
   */
  private static final List<String> LESS_INLINING =
      List.of("-XX:FreqInlineSize=50", "-XX:InlineSmallCode=500");

  private static final int SMALL_NODE_CORES_MAX = 2;

  private static final long HEAP_MIB_MIN = 192;
  private static final long HEAP_MIB_MAX = 8192;

  /** The rest is for the stores' caches, the page cache and clients. */
  private static final double HEAPS_SHARE_OF_MEMORY = 0.3;

  /** Huge pages take about 20 MB more, which the smallest nodes cannot afford. */
  private static final long HUGE_PAGES_FROM_MIB = 512;

  private static final int PAUSE_THREADS_MAX = 8;

  private JvmOptions() {}

  static List<String> forNode(ClusterSpec spec) {
    int cores = countCores(spec.cores());
    long heapMib = heapMib(spec);
    List<String> options = new ArrayList<>(REQUIRED);
    options.addAll(classArchive());
    options.add("-XX:ActiveProcessorCount=" + Math.ceilDiv(cores, spec.nodes()));
    options.add("-Xmx" + heapMib + "m");
    boolean crowded = isCrowded(spec);
    options.addAll(crowded ? FRUGAL : brisk(cores, spec.nodes()));
    if (!crowded && cores <= SMALL_NODE_CORES_MAX * spec.nodes()) {
      options.addAll(LESS_INLINING);
    }
    if (usesHugePages(spec)) {
      options.add("-XX:+UseTransparentHugePages");
    }
    // Unlike -Xms, a percentage gives way to a smaller -Xmx among the caller's options.
    double firstHeapPercent = 100.0 * (crowded ? 32 : heapMib / 2.0) / memoryMib();
    options.add(String.format(Locale.ROOT, "-XX:InitialRAMPercentage=%.4f", firstHeapPercent));
    List<String> chosen = new ArrayList<>(fromEnvironment());
    chosen.addAll(spec.jvmOptions());
    if (chosen.stream().anyMatch(JvmOptions::choosesCollector)) {
      options.removeIf(JvmOptions::choosesCollector);
    }
    options.addAll(chosen);
    return options;
  }

  /** That of this process, since nodes have its class path. It saves a third of their start. */
  private static List<String> classArchive() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:SharedArchiveFile="))
        .flatMap(option -> Stream.of(option, "-Xlog:cds*=off,aot*=off"))
        .toList();
  }

  /** For all local clusters, as those of the tests. A cluster's own options win over these. */
  private static List<String> fromEnvironment() {
    String options = System.getenv().getOrDefault("BRANCHGRAPH_NODE_JAVA_OPTS", "");
    return Splitter.on(' ').omitEmptyStrings().splitToList(options);
  }

  /** In a virtual machine, a look-up in the page tables is a large part of what cold code costs. */
  private static boolean usesHugePages(ClusterSpec spec) {
    return !isCrowded(spec) && heapMib(spec) >= HUGE_PAGES_FROM_MIB;
  }

  private static boolean isCrowded(ClusterSpec spec) {
    return spec.nodes() > 2 * countCores(spec.cores());
  }

  private static long heapMib(ClusterSpec spec) {
    long share = (long) (memoryMib() * HEAPS_SHARE_OF_MEMORY / spec.nodes());
    return Math.clamp(share, HEAP_MIB_MIN, HEAP_MIB_MAX);
  }

  /**
   * Keeps pauses short. What outlives one is nearly all cached, and not worth copying again. Nodes
   * seldom pause together, so each may borrow a neighbour's cores.
   */
  private static List<String> brisk(int cores, int nodes) {
    int share = Math.ceilDiv(cores, nodes);
    int threads = Math.min(cores, Math.max(share, Math.min(2 * share, PAUSE_THREADS_MAX)));
    return List.of(
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=15",
        "-XX:MaxTenuringThreshold=1",
        // A heap that starts small, or has shrunk, is marked again and again.
        "-XX:MaxHeapFreeRatio=100",
        // A follower must not lose the compiled code that it will need when it leads.
        "-XX:NmethodSweepActivity=0",
        // Looking for dead code is nearly all of a remark pause. It stays, in ample address space.
        "-XX:-ClassUnloadingWithConcurrentMark",
        "-XX:ReservedCodeCacheSize=512m",
        "-XX:MetaspaceSize=256m",
        "-XX:ParallelGCThreads=" + threads);
  }

  /** Counts the cores in a list such as {@code 0-3,8}; with none, those this process may use. */
  static int countCores(@Nullable String list) {
    if (list == null) {
      return Runtime.getRuntime().availableProcessors();
    }
    int count = 0;
    for (String range : Splitter.on(',').split(list)) {
      checkArgument(range.matches("\\d{1,4}(-\\d{1,4})?"), "write cores as 0-3,8, not '%s'", list);
      List<Integer> ends = Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList();
      checkArgument(ends.getFirst() <= ends.getLast(), "the cores %s run backwards", range);
      count += ends.getLast() - ends.getFirst() + 1;
    }
    return count;
  }

  private static boolean choosesCollector(String option) {
    return option.matches("-XX:\\+Use\\w+GC");
  }

  private static long memoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }
}
