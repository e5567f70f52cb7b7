package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.catalog.RevivalRecord;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.RetiredKeys;
import org.branchgraph.core.cluster.ServingLease;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Identity;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles what becomes of two nodes that have come through different revivals. Each connection that
 * is turned away makes them compare their lists of revivals.
 *
 * <ul>
 *   <li>If one list goes on from the other, the node that is behind gets the new catalog. But if
 *       the catalog was revived without its folder, it sets its data aside, and joins as an empty
 *       node.
 *   <li>If neither does, each revival has given up the other's nodes. Nothing says which one the
 *       operator wants, so they stay apart.
 * </ul>
 */
public final class Rejoining implements Identity {
  private static final Logger LOG = LoggerFactory.getLogger(Rejoining.class);
  private static final Method<RevivalClaim, Empty> CLAIM =
      new Method<>("cluster.claim-for-revival", RevivalClaim.parser(), Empty.parser());
  private static final long CLAIM_MILLIS = 10_000;
  private static final long ADOPTION_POLL_MILLIS = 20;
  private static final long NOTICE_PAUSE_MILLIS = 500;

  /**
   * While keys can return, an older copy may have missed that, and the key's holder may be the only
   * way to learn it.
   */
  private static final long SHUTTING_OUT_MILLIS = 30_000;

  /** Peers repeat their word with each connection that they turn away. */
  private static final long EXCLUSION_MILLIS = 30_000;

  private static final long SIGN_OFF_MILLIS = 500;
  private static final long WARNING_PAUSE_MILLIS = 60_000;
  private static final long RIVAL_MILLIS = 30_000;

  private final Rpc rpc;
  private final Lane lane;
  private final Network network;
  private final Store store;
  private final SetAside setAside;
  private final CatalogService catalog;
  private final long disk;
  private final ServingLease servingLease;
  private final InterruptedRevivals interrupted;
  private final LongSupplier ownCertificate;

  private final Map<String, Deadline> nextNotice = new HashMap<>();
  private final Map<String, Deadline> rivals = new TreeMap<>();
  private long claim;
  private Deadline claimEnd;
  private Deadline nextWarning;
  private volatile long revival;
  private volatile long cluster;
  private volatile Set<Long> retiredKeys = Set.of();

  public Rejoining(NodeParts parts, long disk, ServingLease servingLease) {
    rpc = parts.rpc();
    lane = rpc.lane();
    network = parts.rejoinNetwork();
    store = parts.store();
    setAside = parts.setAside();
    catalog = parts.catalog();
    this.disk = disk;
    this.servingLease = servingLease;
    claimEnd = lane.deadline(0);
    nextWarning = lane.deadline(0);
    interrupted = new InterruptedRevivals(parts, servingLease, () -> !claimEnd.passed());

    readIdentity();
    catalog.watch(List.of(RevivalLog.TABLE), this::readIdentity);
    ownCertificate = parts.settings().certificate();
    readRetiredKeys();
    catalog.watch(
        List.of(
            CatalogTable.NODES,
            GroupChanges.TABLE,
            CatalogTable.RETIRED_KEYS,
            ClusterVersion.TABLE),
        this::followRetiredKeys);
    rpc.serve(CLAIM, (slot, request) -> grant(request));
  }

  private void readIdentity() {
    revival = Iterables.getLast(RevivalLog.ids(catalog.view()), 0L);
    cluster = CatalogScalar.CLUSTER_ID.in(catalog.view());
  }

  private void readRetiredKeys() {
    retiredKeys = RetiredKeys.in(catalog.view());
  }

  /** A key that was taken back is good at once. One that has just signed off gets its answer. */
  private void followRetiredKeys() {
    Set<Long> next = RetiredKeys.in(catalog.view());
    retiredKeys = Set.copyOf(Sets.intersection(retiredKeys, next));
    if (!retiredKeys.equals(next)) {
      lane.schedule(SIGN_OFF_MILLIS, this::readRetiredKeys);
    }
  }

  public InterruptedRevivals interrupted() {
    return interrupted;
  }

  public void start() {
    interrupted.start();

    network.listen(
        new Network.Listener() {
          @Override
          public void received(String node, byte[] frame) {
            lane.execute(
                () -> lane.start(() -> hear(node, Protos.parse(RevivalNotice.parser(), frame))));
          }

          @Override
          public void lost(String node) {
            // The next connection that is turned away brings another notice.
          }
        });
  }

  @Override
  public long cluster() {
    return cluster;
  }

  @Override
  public long revival() {
    return revival;
  }

  @Override
  public boolean shutsOut(long certificate) {
    return !retiredKeys.isEmpty()
        && retiredKeys.contains(certificate)
        && (RetiredKeys.areFinal(catalog.view())
            || catalog.on(lane).ageMillis() < SHUTTING_OUT_MILLIS);
  }

  @Override
  public void turnedAway(String node, long certificate) {
    // The holder of such a key must not make this node dial an address of its choice.
    if (catalog.view().get(CatalogTable.NODES, node) != null) {
      notifySeldom(node, certificate);
    }
    lane.execute(
        () -> {
          if (nextWarning.passed()) {
            nextWarning = lane.deadline(WARNING_PAUSE_MILLIS);
            LOG.warn("Turned {} away: its key is shut out, since that host has retired", node);
          }
        });
  }

  @Override
  public void turnedAway(String node) {
    notifySeldom(node, 0);
  }

  private void notifySeldom(String node, long shutOut) {
    lane.execute(
        () -> {
          nextNotice.values().removeIf(Deadline::passed);
          if (nextNotice.putIfAbsent(node, lane.deadline(NOTICE_PAUSE_MILLIS)) == null) {
            send(node, notice().setShutOut(shutOut).setCatalogVersion(catalog.view().version()));
          }
        });
  }

  /** The addresses of the nodes of other revivals that have lately been in touch. */
  public List<String> rivals() {
    rivals.values().removeIf(Deadline::passed);
    return List.copyOf(rivals.keySet());
  }

  /**
   * Makes the revived catalog that of all the nodes, which are in the order of their addresses.
   * Throws, with nothing changed, unless they all agree. This node gets it last, from the others.
   * If it had it alone and then stopped, it could return long after, and undo what they did since.
   */
  void begin(Delta revived, RevivalClaim request, List<String> nodes, Deadline deadline) {
    Deadline inTime = deadline.within(CLAIM_MILLIS / 2);
    // Of two commands at once, the first node lets one go on.
    for (List<String> round : List.of(nodes.subList(0, 1), nodes)) {
      Promise.awaitAll(
          round.stream()
              .map(node -> rpc.call(node, Exchange.CONTROL_SLOT, CLAIM, request, inTime))
              .toList());
    }
    if (inTime.passed()) {
      throw UNAVAILABLE.because("the nodes were slow to agree to the revival; try again");
    }
    if (nodes.equals(List.of(rpc.self()))) {
      adopt(revived);
      return;
    }
    byte[] proposal = notice().setCatalog(revived).setProposedUnder(request).build().toByteArray();
    nodes.stream()
        .filter(node -> !node.equals(rpc.self()))
        .forEach(node -> network.send(node, proposal));
    while (!RevivalLog.ids(catalog.view()).contains(request.getId())) {
      if (claimEnd.passed() || deadline.passed()) {
        throw UNAVAILABLE.because("no other node has confirmed the revival; run the command again");
      }
      lane.sleep(ADOPTION_POLL_MILLIS);
    }
  }

  private Empty grant(RevivalClaim request) {
    if (claim != request.getId() && !claimEnd.passed()) {
      throw UNAVAILABLE.because("another revival is under way; try again");
    } else if (catalog.view().version() > request.getBase()) {
      throw UNAVAILABLE.because("the catalog has changed meanwhile; try again");
    }
    claim = request.getId();
    claimEnd = lane.deadline(CLAIM_MILLIS);
    interrupted.noteConsent(request);

    return Empty.getDefaultInstance();
  }

  private void hear(String node, RevivalNotice notice) {
    List<Long> own = RevivalLog.ids(catalog.view());
    List<Long> its = notice.getRevivalsList();
    if (notice.getShutOut() != 0 && notice.getShutOut() == ownCertificate.getAsLong()) {
      beShutOut(node, notice);
    } else if (notice.hasProposedUnder()) {
      if (stands(notice.getProposedUnder())) {
        adopt(notice.getCatalog());
      }
    } else if (cluster == 0 || own.equals(its)) {
      return;
    } else if (goesOnFrom(own, its)) {
      judge(node, notice);
    } else if (goesOnFrom(its, own)) {
      follow(node, notice);
    } else {
      meetRival(node);
    }
  }

  private void beShutOut(String node, RevivalNotice notice) {
    if (cluster != 0 && goesOnFrom(notice.getRevivalsList(), RevivalLog.ids(catalog.view()))) {
      // It gets no catalog that would end its replicas, and they may be a majority.
      startAfresh(node);
    } else if (notice.getCatalogVersion() >= catalog.view().version()) {
      servingLease.exclude(
          "all nodes of this host have retired, so its key is shut out; to take this node back, give"
              + " its host a new certificate, and run `branchgraph retire NODE --cancel`",
          EXCLUSION_MILLIS,
          () ->
              catalog.view().version() > notice.getCatalogVersion()
                  && !RetiredKeys.in(catalog.view()).contains(notice.getShutOut()));
    }
  }

  private void meetRival(String node) {

    if (rivals.put(node, lane.deadline(RIVAL_MILLIS)) == null) {
      LOG.warn("{} is in another revival of this cluster, so the two stay apart", node);
      send(node, notice());
    }
  }

  private boolean stands(RevivalClaim granted) {
    return claim == granted.getId()
        && !claimEnd.passed()
        && catalog.view().version() <= granted.getBase();
  }

  private static boolean goesOnFrom(List<Long> later, List<Long> earlier) {
    return later.size() > earlier.size() && later.subList(0, earlier.size()).equals(earlier);
  }

  private void judge(String node, RevivalNotice behind) {
    boolean tookPart =
        RevivalLog.all(catalog.view()).stream()
            .skip(behind.getRevivalsCount())
            .map(RevivalRecord::getDisksList)
            .allMatch(disks -> disks.isEmpty() || disks.contains(behind.getDisk()));
    send(
        node,
        tookPart
            ? notice().setCatalog(catalog.successions().whole())
            : notice().setLeftOut(behind.getDisk()));
  }

  private void follow(String node, RevivalNotice ahead) {
    if (!claimEnd.passed() && !ahead.getRevivalsList().contains(claim)) {
      return;
    } else if (ahead.hasCatalog()) {
      adopt(ahead.getCatalog());
    } else if (ahead.getLeftOut() == disk) {
      startAfresh(node);
    } else {
      send(node, notice());
    }
  }

  private void startAfresh(String node) {
    String reason = "the cluster was revived without this node, as " + node + " says";
    LOG.warn("Setting this node's data aside, to join again empty: {}", reason);
    setAside.startAfresh(reason);
  }

  private void adopt(Delta revived) {
    catalog.adopt(revived);
    Hosting.flush(lane, store);
    claimEnd = lane.deadline(0);
    LOG.warn("This node is now in revival {}", HexFormat.of().toHexDigits(revival));
  }

  private RevivalNotice.Builder notice() {
    return RevivalNotice.newBuilder().addAllRevivals(RevivalLog.ids(catalog.view())).setDisk(disk);
  }

  private void send(String node, RevivalNotice.Builder notice) {
    network.send(node, notice.build().toByteArray());
  }
}
