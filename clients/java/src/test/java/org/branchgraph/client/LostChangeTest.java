package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.base.Ticker;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.ChangeOutcome;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ResolveChangeRequest;
import org.branchgraph.api.Ticket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that loses its first answer, and refuses all later calls. */
class LostChangeTest extends BranchesGrpc.BranchesImplBase {
  private static final Duration FAILURE_TIME = Duration.ofMinutes(1);
  private static final int TRIES = 10;

  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicInteger questions = new AtomicInteger();
  private volatile String refusal = "UNAVAILABLE";
  private volatile @Nullable Long resolution;
  private final List<BranchName> copies = new CopyOnWriteArrayList<>();
  private ScriptedNode node;
  private Database db;

  private final class Tickets extends ChangesGrpc.ChangesImplBase {
    private final AtomicInteger version = new AtomicInteger();

    @Override
    public void beginChange(BeginChangeRequest request, StreamObserver<Ticket> reply) {
      reply.onNext(Ticket.newBuilder().setVersion(version.incrementAndGet()).build());
      reply.onCompleted();
    }

    @Override
    public void resolveChange(ResolveChangeRequest request, StreamObserver<ChangeOutcome> reply) {
      questions.incrementAndGet();
      Long stamp = resolution;
      if (stamp == null || request.getRequestId() != copies.get(0).getRequestId()) {
        fail(reply);
      } else {
        reply.onNext(ChangeOutcome.newBuilder().setStamp(stamp).build());
        reply.onCompleted();
      }
    }
  }

  @BeforeEach
  void start() throws IOException {
    node = new ScriptedNode(this, new Tickets());
    // Failures use up the timeout. A real one could end during a try, whose outcome is then
    // unknown.
    Ticker clock =
        new Ticker() {
          @Override
          public long read() {
            return System.nanoTime() + calls.get() * FAILURE_TIME.toNanos();
          }
        };
    Config config = Config.of(List.of(node.address()), "t");
    db = new Database(config.withTimeout(FAILURE_TIME.multipliedBy(TRIES)), clock);
  }

  private static Database connect(String address) {
    return Database.connect(Config.of(List.of(address), "t").withTimeout(Duration.ofSeconds(3)));
  }

  @AfterEach
  void stop() {
    db.close();
    node.close();
  }

  @Test
  void aChangeThatWasNotAnsweredHasAnUnknownOutcomeWhateverIsRefusedLater() {
    assertThatThrownBy(() -> db.deleteBranch("wet")).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> db.deleteBranch("dry")).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aChangeThatWasNotAnsweredHasAnUnknownOutcomeThoughItsRepeatIsTooLate() {
    refusal = "EXPIRED";

    assertThatThrownBy(() -> db.deleteBranch("wet")).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> db.deleteBranch("dry")).isInstanceOf(ExpiredException.class);
  }

  @Test
  void aRefusalAfterALostReplyIsBelievedOnceTheChangeIsResolved() {
    refusal = "NOT_FOUND";
    resolution = 0L;

    assertThatThrownBy(() -> db.deleteBranch("wet")).isInstanceOf(NotFoundException.class);
    assertThat(copies).hasSize(2).containsOnly(copies.get(0));
  }

  @Test
  void anIdThatTheCallerGaveIsLeftOpenForItsRepeat() {
    refusal = "DENIED";
    resolution = 0L;
    var request = BranchName.newBuilder().setName("wet").setRequestId(7).build();

    assertThatThrownBy(() -> db.call(BranchesGrpc.getDeleteBranchMethod(), request))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(questions).hasValue(0);
  }

  @Test
  void anUnknownOutcomeIsResolvedThroughItsErrorOrItsName() {
    refusal = "DENIED";
    var unknown = assertThrows(OutcomeUnknownException.class, () -> db.deleteBranch("wet"));
    assertThrows(OutcomeUnknownException.class, unknown::resolve);

    resolution = 42L;

    assertThat(unknown.resolve()).hasValue(42);
    assertThat(db.resolve(unknown.getMessage().replaceAll(".* resolve |`", ""))).hasValue(42);
  }

  @Test
  void aConflictIsMetWithANewTicketUnderTheSameId() {
    calls.set(1);
    refusal = "CONFLICT";

    assertThatThrownBy(() -> db.deleteBranch("wet")).isInstanceOf(UnavailableException.class);
    assertThat(copies).extracting(BranchName::getTicket).hasSize(TRIES).doesNotHaveDuplicates();
    assertThat(copies)
        .extracting(BranchName::getRequestId)
        .containsOnly(copies.get(0).getRequestId());
  }

  @Test
  void aChangeHasAnUnknownOutcomeIfTheDatabaseIsClosedMeanwhile() {
    assertThatThrownBy(() -> db.undeleteBranch("wet")).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void aLookUpThatWasNotAnsweredIsUnavailable() {
    assertThatThrownBy(() -> db.branch("wet")).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aChangeIsUnavailableIfTheConnectionIsRefused() throws IOException {
    try (Socket notListening = new Socket()) {
      notListening.bind(new InetSocketAddress("127.0.0.1", 0));
      assertChangeIsUnavailableAt(notListening.getLocalPort());
    }
  }

  @Test
  void aChangeIsUnavailableIfTheNodeNeverSpeaks() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 8, InetAddress.getByName("127.0.0.1"))) {
      assertChangeIsUnavailableAt(frozen.getLocalPort());
    }
  }

  private static void assertChangeIsUnavailableAt(int port) {
    try (Database unreached = connect("127.0.0.1:" + port)) {
      assertThatThrownBy(() -> unreached.deleteBranch("wet"))
          .isInstanceOf(UnavailableException.class);
    }
  }

  @Override
  public void getBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    fail(reply);
  }

  @Override
  public void deleteBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    copies.add(request);
    fail(reply);
  }

  @Override
  public void undeleteBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    db.close();
  }

  private void fail(StreamObserver<?> reply) {
    var trailers = new Metadata();
    if (calls.getAndIncrement() > 0) {
      trailers.put(CallHeaders.ERROR, refusal);
    }
    reply.onError(Status.UNAVAILABLE.asException(trailers));
  }
}
