package org.branchgraph.raft;

import java.util.List;
import org.branchgraph.core.log.Member;

/** A member's name on disk: {@code host:port:incarnation}. */
final class MemberNames {
  private MemberNames() {}

  static String of(Member member) {
    return member.getNode() + ":" + member.getIncarnation();
  }

  static List<String> of(List<Member> members) {
    return members.stream().map(MemberNames::of).toList();
  }

  static Member member(String node, int incarnation) {
    return Member.newBuilder().setNode(node).setIncarnation(incarnation).build();
  }

  static Member parse(String name) {
    int colon = name.lastIndexOf(':');
    return member(name.substring(0, colon), Integer.parseInt(name.substring(colon + 1)));
  }

  static List<Member> parse(List<String> names) {
    return names.stream().map(MemberNames::parse).toList();
  }
}
