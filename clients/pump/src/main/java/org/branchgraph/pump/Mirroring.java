package org.branchgraph.pump;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import java.util.HashSet;
import java.util.LinkedHashMap;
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

  /**
   * The names of the snapshots whose mirrors have another digest. A mirror that a later sync has
   * moved on may never have had the snapshot, and is compared at the stamp that it has reached.
   */
  public List<String> differing(List<NamedSnapshot> sent, Partner partner) {
    if (sent.isEmpty()) {
      return List.of();
    }
    Inspector inspector = new Inspector(source, workers);
    Map<String, NamedSnapshot> byName = Maps.uniqueIndex(sent, NamedSnapshot::getName);
    List<NamedSnapshot> mirrors = partner.snapshots(List.copyOf(byName.keySet()), 0);
    Map<String, NamedSnapshot> originals = new LinkedHashMap<>(byName);
    Multimap<Long, String> overtaken = LinkedListMultimap.create();
    for (NamedSnapshot mirror : mirrors) {
      NamedSnapshot own = byName.get(mirror.getName());
      if (own != null && mirror.getSnapshot().getStamp() > own.getSnapshot().getStamp()) {
        overtaken.put(mirror.getSnapshot().getStamp(), mirror.getName());
      }
    }
    overtaken
        .asMap()
        .forEach(
            (stamp, names) ->
                inspector
                    .snapshots(List.copyOf(names), stamp)
                    .forEach(later -> originals.put(later.getName(), later)));
    Map<String, Inspector.Digest> here = inspector.digests(List.copyOf(originals.values()));
    Map<String, Inspector.Digest> there = partner.digests(mirrors, workers);
    return here.entrySet().stream()
        .filter(each -> !each.getValue().equals(there.get(each.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }
}
