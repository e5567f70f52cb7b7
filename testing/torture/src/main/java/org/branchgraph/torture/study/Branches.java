package org.branchgraph.torture.study;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Tag;
import org.branchgraph.pump.Merger;
import org.branchgraph.pump.Remote;

/** The calls on whole branches. Each may be repeated, since it has a request id or needs none. */
record Branches(Remote remote, RandomGenerator random) {
  void fork(String name, String parent) {
    BranchInfo from = info(parent);
    var request = ForkRequest.newBuilder().setParent(from.getId()).addNames(name);
    request.setParentGeneration(from.getGeneration());
    remote.call(BranchesGrpc.getForkMethod(), request.setRequestId(random.nextLong()).build());
  }

  void delete(String name) {
    var request = BranchName.newBuilder().setName(name).setRequestId(random.nextLong());
    remote.call(BranchesGrpc.getDeleteBranchMethod(), request.build());
  }

  MergeResult merge(MergeRequest.Builder request) {
    var begin = BeginChangeRequest.getDefaultInstance();
    request.setBegunIn(remote.call(ChangesGrpc.getBeginChangeMethod(), begin).getVersion());
    return Merger.merge(remote, request.setRequestId(random.nextLong()).build(), progress -> {});
  }

  void tag(String branch, String name) {
    var tag = Tag.newBuilder().setBranch(branch).setName(name).setRequestId(random.nextLong());
    remote.call(BranchesGrpc.getCreateTagMethod(), tag.build());
  }

  Map<String, Long> tags(String branch) {
    Map<String, Long> tags = new TreeMap<>();
    remote
        .call(BranchesGrpc.getListTagsMethod(), named(branch))
        .getTagsList()
        .forEach(tag -> tags.put(tag.getName(), tag.getStamp()));
    return tags;
  }

  void alter(String name, List<String> writers, Duration timeToLive) {
    var request = AlterBranchRequest.newBuilder().setName(name).setTtlMillis(timeToLive.toMillis());
    request.getWritersBuilder().addAllUsers(writers);
    remote.call(BranchesGrpc.getAlterBranchMethod(), request.build());
  }

  /** What a backup must hold beside the graphs. */
  Map<String, String> settings(List<String> names) {
    Map<String, String> settings = new TreeMap<>();
    for (String name : names) {
      BranchInfo info = info(name);
      settings.put(
          name,
          "parent %s, writers %s, expires %b, tags %s"
              .formatted(
                  info.getParent(),
                  info.getWritersList(),
                  info.getExpiresUnixMillis() != 0,
                  tags(name).keySet()));
    }
    return settings;
  }

  private BranchInfo info(String name) {
    return remote.call(BranchesGrpc.getGetBranchMethod(), named(name));
  }

  private static BranchName named(String name) {
    return BranchName.newBuilder().setName(name).build();
  }
}
