package org.branchgraph.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.raft.Envelope.Kind;
import org.branchgraph.transport.Traffic;
import org.jspecify.annotations.Nullable;

/** The library's requests to the other members. Most replies are handled on the socket's thread. */
final class Outbound implements RpcClient {
  /** A vote waits for two disks, which may be slow. */
  private static final long VOTE_TIMEOUT_MILLIS = 8000;

  private final Map<String, Member> peers = new ConcurrentHashMap<>();
  private @Nullable GroupMember member;

  @Override
  public boolean init(RpcOptions options) {
    member = Library.starting();
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long millis)
      throws RemotingException {
    Consumer<Message> done = reply -> callback.complete(reply, null);
    switch (request) {
      case AppendEntriesRequest append -> append(append, millis, done);
      case RequestVoteRequest vote ->
          call(
              route(vote.getPeerId(), Traffic.PULSE),
              Kind.VOTE,
              vote,
              RequestVoteResponse.getDefaultInstance(),
              VOTE_TIMEOUT_MILLIS,
              // A granted pre-vote starts the election, which waits for the disk.
              reply -> member().host().workers().execute(() -> done.accept(reply)));
      case TimeoutNowRequest handover ->
          call(
              route(handover.getPeerId(), Traffic.PULSE),
              Kind.TIMEOUT_NOW,
              handover,
              TimeoutNowResponse.getDefaultInstance(),
              millis,
              done);
      case InstallSnapshotRequest install ->
          call(
              route(install.getPeerId(), Traffic.BULK),
              Kind.INSTALL,
              install,
              InstallSnapshotResponse.getDefaultInstance(),
              millis,
              done);
      default -> throw new RemotingException("unsupported: " + request.getClass());
    }
  }

  private void append(AppendEntriesRequest request, long millis, Consumer<Message> done) {
    if (holdsDroppedEntry(request)) {
      // As after a lost message, the library starts over, and finds that a snapshot is needed.
      Message failure = Post.error(RaftError.EAGAIN, "the entries have been dropped");
      member().host().loop().execute(() -> done.accept(failure));
      return;
    }
    Member peer = peer(request.getPeerId());
    Followers followers = member().followers();
    long lastIndex = Feed.lastIndexOf(request);
    Consumer<Message> noted =
        reply -> {
          if (reply instanceof AppendEntriesResponse response && response.getSuccess()) {
            followers.accepted(peer, lastIndex);
          }
          done.accept(reply);
        };
    boolean heartbeat = request.getEntriesCount() == 0 && !request.hasData();
    if (heartbeat) {
      Post.Route route = new Post.Route(peer, Traffic.PULSE);
      call(route, Kind.APPEND, request, AppendEntriesResponse.getDefaultInstance(), millis, noted);
    } else {
      followers.send(peer, request, millis, noted);
    }
  }

  private static boolean holdsDroppedEntry(AppendEntriesRequest request) {
    for (EntryMeta entry : request.getEntriesList()) {
      if (entry.getTerm() == EntryLog.DROPPED_TERM) {
        return true;
      }
    }
    return false;
  }

  private void call(
      Post.Route route,
      Kind kind,
      Message request,
      Message reply,
      long millis,
      Consumer<Message> done) {
    member().post().call(member(), route, kind, request, reply.getParserForType(), millis, done);
  }

  private Post.Route route(String peerId, Traffic traffic) {
    return new Post.Route(peer(peerId), traffic);
  }

  private Member peer(String peerId) {
    return peers.computeIfAbsent(peerId, name -> PeerIds.member(PeerIds.parse(name)));
  }

  private GroupMember member() {
    return Invariants.present(member, "a client's member");
  }

  @Override
  public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long millis)
      throws RemotingException {
    throw new RemotingException("unsupported: " + request.getClass());
  }

  /** The transport connects by itself. A no would make the library ping while it holds its lock. */
  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicators) {}

  @Override
  public void shutdown() {}
}
