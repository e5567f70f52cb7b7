package org.branchgraph.raft;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.net.Network;
import org.branchgraph.raft.consensus.Signal;
import org.branchgraph.raft.format.Envelope;

/** Hands what arrives from the peers to the lanes of the members that it is for. */
record PeerInbox(
    Map<Integer, GroupMember> members, Collection<LaneDriver> drivers, Network pulse, Alarm alarm)
    implements Network.Listener {
  @Override
  public void received(String node, byte[] frame) {
    List<Envelope> absences = new ArrayList<>();
    for (Envelope envelope : Packet.decode(frame)) {
      GroupMember member = members.get(envelope.getGroup());
      if (member != null && member.self().getIncarnation() == envelope.getTo()) {
        if (envelope.hasProbe()) {
          member.driver().sendFirst(node, answerTo(envelope).setEcho(envelope.getProbe()).build());
        } else {
          member.driver().execute(() -> member.receive(node, envelope));
        }
      } else if (envelope.hasGreeting()) {
        absences.add(answerTo(envelope).setAbsent(Signal.getDefaultInstance()).build());
      }
    }

    if (!absences.isEmpty() && !alarm.silenced()) {
      pulse.send(node, Packet.encode(absences));
    }
  }

  private Envelope.Builder answerTo(Envelope question) {
    return Envelope.newBuilder()
        .setGroup(question.getGroup())
        .setFrom(question.getTo())
        .setTo(question.getFrom());
  }

  @Override
  public void lost(String node) {
    for (LaneDriver driver : drivers) {
      driver.execute(() -> driver.members().forEach(member -> member.connectionLost(node)));
    }
  }
}
