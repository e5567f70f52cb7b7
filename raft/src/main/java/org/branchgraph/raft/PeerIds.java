package org.branchgraph.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import java.util.Collection;
import java.util.List;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Invariants;

/** The library's name for a member: its node's address, with the incarnation as the index. */
final class PeerIds {
  private PeerIds() {}

  static PeerId of(Member member) {
    return parse(member.getNode() + ":" + member.getIncarnation());
  }

  static PeerId parse(String name) {
    return Invariants.present(PeerId.parsePeer(name), "a member's name");
  }

  static List<PeerId> parse(List<String> names) {
    return names.stream().map(PeerIds::parse).toList();
  }

  static List<String> names(Collection<PeerId> peers) {
    return peers.stream().map(PeerId::toString).toList();
  }

  static Member member(String node, int incarnation) {
    return Member.newBuilder().setNode(node).setIncarnation(incarnation).build();
  }

  static Member member(PeerId peer) {
    return member(peer.getEndpoint().toString(), peer.getIdx());
  }

  static List<Member> members(Collection<PeerId> peers) {
    return peers.stream().map(PeerIds::member).toList();
  }
}
