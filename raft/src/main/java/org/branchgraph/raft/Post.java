package org.branchgraph.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Network;
import org.branchgraph.raft.Envelope.Kind;
import org.branchgraph.raft.format.Introduction;
import org.branchgraph.transport.Traffic;
import org.branchgraph.transport.Transport;

/**
 * Carries messages between this node's members and the others, and matches replies to calls. A
 * message is delivered only to the incarnation that it names, and only after that member's counter
 * has been checked against the sender's memory of it.
 */
final class Post {
  /** Where a message goes, or came from. */
  record Route(Member peer, Traffic traffic) {}

  /** A request to be answered once, with a reply or an {@link ErrorResponse}. */
  record Request(Route route, Envelope envelope) {}

  private record Call(
      Route route, long deadlineNanos, Parser<? extends Message> parser, Consumer<Message> done) {}

  private final Transport transport;
  private final Alarm alarm;
  private final Map<Integer, GroupMember> members;
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();

  /** Random, so that a late reply to a call from before a restart matches nothing. */
  private final AtomicLong lastCall = new AtomicLong(ThreadLocalRandom.current().nextLong());

  Post(Transport transport, Alarm alarm, Map<Integer, GroupMember> members) {
    this.transport = transport;
    this.alarm = alarm;
    this.members = members;
  }

  static ErrorResponse error(RaftError error, String reason) {
    return ErrorResponse.newBuilder().setErrorCode(error.getNumber()).setErrorMsg(reason).build();
  }

  void listen() {
    for (Traffic traffic : List.of(Traffic.PULSE, Traffic.LOG, Traffic.BULK)) {
      transport.network(traffic).listen(listener(traffic));
    }
  }

  /** The outcome, a reply or an {@link ErrorResponse}, never comes from within this call. */
  void call(
      GroupMember from,
      Route route,
      Kind kind,
      Message request,
      Parser<? extends Message> parser,
      long timeoutMillis,
      Consumer<Message> done) {
    long id = lastCall.incrementAndGet();
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    calls.put(id, new Call(route, deadline, parser, done));
    send(from, route, kind, id, request);
  }

  void tell(GroupMember from, Route route, Kind kind, Message body) {
    send(from, route, kind, 0, body);
  }

  void answer(GroupMember from, Request request, Message reply) {
    Kind kind = reply instanceof ErrorResponse ? Kind.REFUSAL : Kind.REPLY;
    send(from, request.route(), kind, request.envelope().call(), reply);
  }

  void abandonCalls() {
    giveUp(call -> true, RaftError.ESHUTDOWN);
  }

  void expireCalls() {
    long now = System.nanoTime();
    giveUp(call -> call.deadlineNanos() - now < 0, RaftError.ETIMEDOUT);
  }

  private void send(GroupMember from, Route route, Kind kind, long call, Message body) {
    byte[] frame = Envelope.frameFor(body);
    Ledger ledger = from.entries().ledger();
    Member to = route.peer();
    from.votes()
        .whenDurable(
            () -> {
              Envelope envelope =
                  new Envelope(
                      kind,
                      from.group(),
                      from.self().getIncarnation(),
                      to.getIncarnation(),
                      call,
                      ledger.durableCounter(),
                      ledger.heardFrom(to),
                      from.vouching().checked(to));
              if (!from.isSilent()) {
                send(route, envelope.writeInto(frame));
              }
            });
  }

  private void send(Route route, byte[] frame) {
    if (!alarm.silenced()) {
      transport.network(route.traffic()).send(route.peer().getNode(), frame);
    }
  }

  private Network.Listener listener(Traffic traffic) {
    return new Network.Listener() {
      @Override
      public void received(String node, byte[] frame) {
        if (!alarm.silenced()) {
          alarm.guard(() -> deliver(node, traffic, frame)).run();
        }
      }

      @Override
      public void lost(String node) {
        giveUp(
            call -> call.route().traffic() == traffic && call.route().peer().getNode().equals(node),
            RaftError.EHOSTDOWN);
        if (traffic == Traffic.PULSE) {
          members.values().forEach(member -> member.vouching().unreachable(node));
        }
        if (traffic != Traffic.BULK && !alarm.silenced()) {
          members.values().forEach(member -> member.electionTimer().lost(node));
        }
      }
    };
  }

  private void deliver(String node, Traffic traffic, byte[] frame) {
    Envelope envelope = Envelope.of(frame);
    Request request =
        new Request(new Route(PeerIds.member(node, envelope.from()), traffic), envelope);
    GroupMember member = members.get(envelope.group());
    if (envelope.kind() == Kind.REFUSAL) {
      finish(envelope, frame);
    } else if (member == null
        || member.isSilent()
        || member.self().getIncarnation() != envelope.to()) {
      turnAway(request);
    } else if (member.vouching().admit(request.route().peer(), envelope)) {
      switch (envelope.kind()) {
        case REPLY -> finish(envelope, frame);
        case FORSAKEN -> member.vouching().forsaken();
        case GREETING -> tell(member, request.route(), Kind.NEWS, member.vouching().introduction());
        case NEWS -> member.vouching().meet(Envelope.body(Introduction.parser(), frame));
        default -> member.inbound().handle(request, frame);
      }
    }
  }

  private void turnAway(Request request) {
    Envelope asked = request.envelope();
    if (asked.call() != 0 && asked.kind() != Kind.REPLY) {
      Envelope refusal =
          new Envelope(
              Kind.REFUSAL, asked.group(), asked.to(), asked.from(), asked.call(), 0, 0, 0);
      byte[] frame = Envelope.frameFor(error(RaftError.ENOENT, "no such member here"));
      send(request.route(), refusal.writeInto(frame));
    }
  }

  private void finish(Envelope envelope, byte[] frame) {
    Call call = calls.remove(envelope.call());
    if (call != null) {
      Parser<? extends Message> refusal = ErrorResponse.getDefaultInstance().getParserForType();
      call.done()
          .accept(Envelope.body(envelope.kind() == Kind.REPLY ? call.parser() : refusal, frame));
    }
  }

  private void giveUp(Predicate<Call> hopeless, RaftError error) {
    // The outcomes start new calls, which are not to be given up with the old.
    for (var call : calls.entrySet().stream().filter(c -> hopeless.test(c.getValue())).toList()) {
      if (calls.remove(call.getKey()) != null) {
        call.getValue().done().accept(error(error, "no answer"));
      }
    }
  }
}
