package org.branchgraph.pump;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.Glob;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.MatchRequest;
import org.branchgraph.api.Matches;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.SyncSourceGrpc;
import org.jspecify.annotations.Nullable;

/** What a sync may do before and after it carries chunks. */
public record Mirroring(Remote source, Workers workers) {
  /**
   * The names and globs that are to be sent, the mirrors whose branches have been deleted, and the
   * names of the mirrors whose branches are gone and may have been lost.
   */
  public record Selection(List<String> branches, List<HeldBranch> deleted, List<String> unknown) {}

  /**
   * @param pruned the partner whose mirrors are to be pruned, if any
   * @param allowEmpty whether to leave out the globs that match nothing, which a sync refuses
   */
  public Selection select(List<String> branches, @Nullable Partner pruned, boolean allowEmpty) {
    if (pruned == null && !allowEmpty) {
      return new Selection(branches, List.of(), List.of());
    }
    MatchRequest.Builder request = MatchRequest.newBuilder().addAllBranches(branches);
    if (pruned != null) {
      request.setHoldings(pruned.holdings());
    }
    Matches matches = source.call(SyncSourceGrpc.getMatchMethod(), request.build());
    Set<String> left =
        new HashSet<>(Lists.transform(matches.getDeletedList(), HeldBranch::getName));
    // A deleted branch's name may be a glob that matches others.
    left.removeIf(
        name ->
            !new Glob(name).start().equals(name) && !matches.getEmptyGlobsList().contains(name));
    if (allowEmpty) {
      left.addAll(matches.getEmptyGlobsList());
    }
    return new Selection(
        branches.stream().filter(each -> !left.contains(each)).toList(),
        matches.getDeletedList(),
        matches.getUnknownList().stream()
            .map(name -> request.getHoldings().getOrigin() + "/" + name)
            .toList());
  }

  /** The names of the snapshots whose mirrors have another digest at their stamps. */
  public List<String> differing(List<NamedSnapshot> sent, Partner partner) {
    Map<String, Inspector.Digest> here = new Inspector(source, workers).digests(sent);
    List<NamedSnapshot> mirrors = new ArrayList<>();
    Multimaps.index(sent, each -> each.getSnapshot().getStamp())
        .asMap()
        .forEach(
            (stamp, alike) ->
                mirrors.addAll(
                    partner.snapshots(alike.stream().map(NamedSnapshot::getName).toList(), stamp)));
    Map<String, Inspector.Digest> there = partner.digests(mirrors, workers);
    return here.entrySet().stream()
        .filter(each -> !each.getValue().equals(there.get(each.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }
}
