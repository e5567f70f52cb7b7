package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.cluster.hosting.Site;
import org.branchgraph.core.cluster.recovery.LeaseStops;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/**
 * Shows a process that starts without the catalog that none of its shards has been revived without
 * it: every voter of those shards says so. It lives on the control lane.
 *
 * <p>The voters are those in the replicas' logs, since a crash takes the copy of the catalog back.
 * A log can lag too, so each peer names the voters in its own, and those are asked as well.
 */
final class PeerConsent {
  private static final Method<FormerLease, FellowVoters> ASK =
      new Method<>("cluster.consent-to-lease", FormerLease.parser(), FellowVoters.parser());

  private static final long ANSWER_MILLIS = 2000;
  private static final long REFRESH_MILLIS = 1000;

  private final Rpc rpc;
  private final Lane lane;
  private final Catalog catalog;
  private final Hosting hosting;
  private final IntFunction<Site> sites;

  PeerConsent(NodeParts parts, Hosting hosting, IntFunction<Site> sites) {
    rpc = parts.rpc();
    lane = rpc.lane();
    catalog = parts.catalog().on(lane);
    this.hosting = hosting;
    this.sites = sites;
    rpc.serve(ASK, (slot, former) -> consent(former));
  }

  /** To taking up the lease that began then. Waits. */
  boolean isGiven(long began) {
    FormerLease former = FormerLease.newBuilder().setNode(rpc.self()).setBegan(began).build();
    return lane.start(() -> askAll(former)).settle() == null;
  }

  private void askAll(FormerLease former) {
    Set<String> asked = new TreeSet<>(List.of(rpc.self()));
    for (Set<String> due = votersBeside(rpc.self()); asked.addAll(due); ) {
      List<Promise<FellowVoters>> answers = due.stream().map(node -> ask(node, former)).toList();
      due = new TreeSet<>();
      for (FellowVoters answer : Promise.awaitAll(answers)) {
        due.addAll(answer.getNodesList());
      }
      due.removeAll(asked);
    }
    // A node that has heard of a revival has dropped the replicas whose voters would refuse.
    requireNotStopped(catalog.view(), former);
  }

  private Promise<FellowVoters> ask(String node, FormerLease former) {
    return ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, catalog.view())
        ? rpc.call(node, Exchange.CONTROL_SLOT, ASK, former, lane.deadline(ANSWER_MILLIS))
        : rpc.relays().ping(node, ANSWER_MILLIS).map(unused -> FellowVoters.getDefaultInstance());
  }

  private FellowVoters consent(FormerLease former) {
    CatalogView view =
        catalog.isInReach()
            ? catalog.refreshIfReachable(lane.deadline(REFRESH_MILLIS))
            : catalog.view();
    requireNotStopped(view, former);
    return FellowVoters.newBuilder().addAllNodes(votersBeside(former.getNode())).build();
  }

  private static void requireNotStopped(CatalogView view, FormerLease former) {
    if (LeaseStops.hasStopped(view, former.getNode(), former.getBegan())) {
      throw UNAVAILABLE.because("the catalog has stopped the lease of " + former.getNode());
    }
  }

  /** The others, of those shards here in which that node votes. */
  private Set<String> votersBeside(String node) {
    List<Promise<List<String>>> shards = new ArrayList<>();
    for (Tenancy tenancy : hosting.openTenancies()) {
      int shard = tenancy.getGroup();
      if (shard != CatalogMachine.GROUP) {
        Site site = sites.apply(shard);
        shards.add(
            lane.on(
                site.lane(),
                () -> site.log(shard).members().stream().map(Member::getNode).toList()));
      }
    }
    Set<String> voters = new TreeSet<>();
    Promise.awaitAll(shards).stream().filter(each -> each.contains(node)).forEach(voters::addAll);
    voters.remove(node);
    return voters;
  }
}
