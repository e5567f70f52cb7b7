package org.branchgraph.server;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.List;
import org.branchgraph.core.cluster.Rules;
import org.jspecify.annotations.Nullable;

/**
 * How to run a node process.
 *
 * @param notesDir for what the node notes outside the volume of its folder
 * @param memoryDir for what must outlast the process, but not a boot
 * @param vmclock the device with the hypervisor's generation counter, which need not exist
 * @param trustsDiskAfterBoot see {@link org.branchgraph.raft.wal.Tallies}
 * @param credentials this host's folder of {@link Credentials}
 * @param clientTls whether clients and browsers are served over TLS
 * @param founders how many nodes a new cluster starts with; 0 only ever joins one
 * @param rules count only when the cluster is founded
 * @param storeBytes memory outside the heap, for the store's buffers and caches
 * @param inheritedBytes memory outside the heap, for what forks inherit
 * @param holderBytes a higher limit in its place, for parts of images while the node leads no fork
 * @param nativeDir where native libraries are unpacked, if not in the node's folder
 */
public record ServerSettings(
    Path dir,
    Path notesDir,
    Path memoryDir,
    Path vmclock,
    boolean trustsDiskAfterBoot,
    Path credentials,
    Address address,
    boolean clientTls,
    List<Address> seeds,
    int founders,
    Rules rules,
    Labels labels,
    int lanes,
    long storeBytes,
    long inheritedBytes,
    long holderBytes,
    @Nullable Path nativeDir) {
  private static final int LANES_MAX = 64;

  /** A node's name for people, and what it may fail together with. */
  public record Labels(String name, String host, String zone) {}

  public ServerSettings {
    checkArgument(lanes >= 1 && lanes <= LANES_MAX, "--lanes must be from 1 to %s", LANES_MAX);
    checkArgument(founders >= 0, "--founders cannot be negative");
    checkArgument(storeBytes > 0, "--store-mib must be positive");
    checkArgument(inheritedBytes > 0, "--inherited-kib must be positive");
    checkArgument(holderBytes >= 0, "--holder-kib cannot be negative");
    checkArgument(
        seeds.stream().allMatch(seed -> seed.isLoopback() == address.isLoopback()),
        "a cluster is all on loopback or all off it; give --listen an address like the seeds'");
  }

  /** The control lane, and one for most cores; the rest go to the log and the store. */
  public static int defaultLanes() {
    int cores = Runtime.getRuntime().availableProcessors();
    return Math.clamp(1 + cores * 3 / 4, 2, LANES_MAX);
  }
}
