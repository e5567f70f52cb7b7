package org.branchgraph.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.branchgraph.api.TokenRole.ADMIN;
import static org.branchgraph.api.TokenRole.PARTNER;
import static org.branchgraph.api.TokenRole.READER;
import static org.branchgraph.api.TokenRole.WRITER;

import com.google.common.reflect.ClassPath;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.api.TransactionsGrpc;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Tries every kind of token on all that the API's descriptors declare, at each node of a real
 * cluster. It must be denied exactly where docs/guide/security.md says, and so a new call fails
 * here until it is listed.
 */
@Timeout(300)
class DenialTest {
  private static final Map<TokenRole, String> CALLS_BY_LEAST_ROLE =
      Map.of(
          READER,
          "ListRules CheckRules FindBases GetLabels GetBranch ListBranches ListTags FindStamp Snapshots Diff Digest CheckGraph CheckReplicas"
              + " History Table GetStatus GetCollection CutChunks GetSyncProgress ListPartners"
              + " BeginChange ListUsage Match Log GetCommit ListActivity Cancel GetUsage",
          WRITER,
          "Fork ForkWithLabels SetLabels DeleteBranches DeleteBranch UndeleteBranch AlterBranch CreateTag DeleteTag Merge RunPass Plan"
              + " Release ResolveChange SendChunks ChangeIndex Prepare BeginLoad AddRows EndLoad",
          ADMIN,
          "ChangeRule CreateToken ListTokens RevokeToken RetireNode SplitShard MoveReplica Restore ForgetPartner"
              + " PurgeBranch DeclareLost ReviveShards AcceptBranches FetchChunks SetQuota ListQuotas SetRetention FinishUpgrade",
          PARTNER,
          "GetHoldings ApplyChunks Spread Settle Prune MirrorSnapshots MirrorDigest");

  private record User(String name, Map<String, String> headers, Set<TokenRole> rights) {
    static User with(String name, String secret, TokenRole... rights) {
      return new User(name, Map.of("authorization", "Bearer " + secret), Set.of(rights));
    }
  }

  private static final List<MethodDescriptor<?, ?>> UNARY_CALLS = new ArrayList<>();
  private static final List<User> USERS = new ArrayList<>();
  private static final List<ManagedChannel> NODES = new ArrayList<>();
  private static LocalCluster cluster;
  private static Database db;

  @BeforeAll
  static void start() throws Exception {
    for (var type :
        ClassPath.from(Request.class.getClassLoader()).getTopLevelClasses("org.branchgraph.api")) {
      if (type.getName().endsWith("Grpc")) {
        var service = type.load().getMethod("getServiceDescriptor").invoke(null);
        UNARY_CALLS.addAll(((ServiceDescriptor) service).getMethods());
      }
    }
    assertThat(UNARY_CALLS.remove(TransactionsGrpc.getSessionMethod())).isTrue();

    cluster = LocalCluster.temporary(ClusterSpec.defaults().withPort(Ports.freeFor(3)));
    db = Database.connect(cluster.clientConfig());
    for (String node : db.config().nodes()) {
      NODES.add(Grpc.newChannelBuilder(node, InsecureChannelCredentials.create()).build());
    }
    USERS.add(new User("no token", Map.of(), Set.of()));
    USERS.add(User.with("unknown token", "made-up"));
    USERS.add(revokedAdmin());
    USERS.add(User.with("partner", issue(PARTNER).getSecret(), PARTNER));
    USERS.add(User.with("reader", issue(READER).getSecret(), READER));
    USERS.add(User.with("writer", issue(WRITER).getSecret(), READER, WRITER));
    USERS.add(User.with("admin", issue(ADMIN).getSecret(), READER, WRITER, PARTNER, ADMIN));
  }

  @AfterAll
  static void stop() throws IOException {
    NODES.forEach(ManagedChannel::shutdownNow);
    db.close();
    cluster.close();
  }

  @Test
  void unaryCalls() {
    for (MethodDescriptor<?, ?> method : UNARY_CALLS) {
      assertOnlyFor(
          leastRoleFor(method),
          method.getFullMethodName(),
          (node, user) -> isDenied(() -> callEmpty(node, user, method)));
    }
  }

  @Test
  void protectingABranch() {
    var lift = AlterBranchRequest.newBuilder().setName("main");
    lift.getWritersBuilder();
    var method = BranchesGrpc.getAlterBranchMethod();
    assertOnlyFor(
        ADMIN,
        "protection",
        (node, user) -> isDenied(() -> call(node, user, method, lift.build())));
  }

  @Test
  void operationsOfASession() {
    for (FieldDescriptor operation : Request.getDescriptor().getFields()) {
      // A rollback has no reply, and reaches only its own session's transactions.
      if (operation.getRealContainingOneof() != null && !operation.getName().equals("rollback")) {
        Request request = withBlank(beginning(), operation).build();
        assertOnlyFor(
            request.hasResolve() ? WRITER : READER,
            operation.getName(),
            (node, user) -> isDenied(node, user, request));
      }
    }
  }

  @Test
  void editsInASession() {
    for (FieldDescriptor kind : Edit.getDescriptor().getFields()) {
      Request request = beginning().addEdits(withBlank(Edit.newBuilder(), kind)).build();
      assertOnlyFor(WRITER, kind.getName(), (node, user) -> isDenied(node, user, request));
    }
  }

  @Test
  void metricsAndTheConsole() {
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertOnlyFor(READER, "metrics", (node, user) -> isForbidden(http, node, user, "metrics"));
      Stream.concat(
              Stream.of("Read"), UNARY_CALLS.stream().map(MethodDescriptor::getBareMethodName))
          .map(name -> "api/" + name)
          .forEach(
              path ->
                  assertOnlyFor(READER, path, (node, user) -> isForbidden(http, node, user, path)));
    }
  }

  private interface Attempt {
    boolean isDenied(ManagedChannel node, User user);
  }

  private static void assertOnlyFor(TokenRole least, String what, Attempt attempt) {
    for (ManagedChannel node : NODES) {
      for (User user : USERS) {
        assertThat(attempt.isDenied(node, user))
            .as("%s is denied to %s", what, user.name())
            .isEqualTo(!user.rights().contains(least));
      }
    }
  }

  private static TokenRole leastRoleFor(MethodDescriptor<?, ?> method) {
    return CALLS_BY_LEAST_ROLE.entrySet().stream()
        .filter(each -> List.of(each.getValue().split(" ")).contains(method.getBareMethodName()))
        .map(Map.Entry::getKey)
        .findAny()
        .orElseThrow(() -> new AssertionError("who may call " + method.getFullMethodName() + "?"));
  }

  private static TokenInfo issue(TokenRole role) {
    var request = CreateTokenRequest.newBuilder().setUser("user" + role.getNumber()).setRole(role);
    return db.call(TokensGrpc.getCreateTokenMethod(), request.build());
  }

  /** Returns once every node has heard of the revocation. */
  private static User revokedAdmin() throws InterruptedException {
    TokenInfo token = issue(ADMIN);
    User user = User.with("revoked admin", token.getSecret());
    var method = TokensGrpc.getListTokensMethod();
    NODES.forEach(node -> callEmpty(node, user, method));
    db.call(
        TokensGrpc.getRevokeTokenMethod(),
        RevokeTokenRequest.newBuilder().setId(token.getId()).build());
    long deadline = System.nanoTime() + SECONDS.toNanos(60);
    while (!NODES.stream().allMatch(node -> isDenied(() -> callEmpty(node, user, method)))) {
      assertThat(deadline - System.nanoTime()).as("time left for the revocation").isPositive();
      Thread.sleep(10);
    }
    return user;
  }

  private static Request.Builder beginning() {
    var name = BranchName.newBuilder().setName("main").build();
    BranchInfo main = db.call(BranchesGrpc.getGetBranchMethod(), name);
    return Request.newBuilder()
        .setBegin(Begin.newBuilder().setBranch(main.getId()).setGeneration(main.getGeneration()));
  }

  private static <B extends Message.Builder> B withBlank(B builder, FieldDescriptor field) {
    builder.setField(field, builder.getField(field));
    return builder;
  }

  private static <Q> void callEmpty(ManagedChannel node, User user, MethodDescriptor<Q, ?> method) {
    call(node, user, method, method.parseRequest(InputStream.nullInputStream()));
  }

  private static <Q> void call(
      ManagedChannel node, User user, MethodDescriptor<Q, ?> method, Q request) {
    ClientCalls.blockingUnaryCall(as(user, node), method, CallOptions.DEFAULT, request);
  }

  private static Channel as(User user, ManagedChannel node) {
    Metadata headers = new Metadata();
    user.headers().values().forEach(value -> headers.put(CallHeaders.AUTHORIZATION, value));
    return ClientInterceptors.intercept(node, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static boolean isDenied(Runnable call) {
    Throwable error = catchThrowable(call::run);
    return error != null && isDenial(error);
  }

  private static boolean isDenial(Throwable error) {
    Metadata trailers = Status.trailersFromThrowable(error);
    assertThat(trailers).as("the trailers of %s", error).isNotNull();
    return ErrorCode.DENIED.name().equals(trailers.get(CallHeaders.ERROR));
  }

  private static boolean isDenied(ManagedChannel node, User user, Request request) {
    var session = TransactionsGrpc.newBlockingV2Stub(as(user, node)).session();
    try {
      session.write(Requests.newBuilder().addRequests(request).build());
      Replies replies;
      do {
        replies = session.read();
      } while (replies.getRepliesCount() == 0);
      return replies.getReplies(0).getProblem().getCode() == ErrorCode.DENIED;
    } catch (StatusException | InterruptedException e) {
      return isDenial(e);
    } finally {
      session.cancel("done", null);
    }
  }

  private static boolean isForbidden(HttpClient http, ManagedChannel node, User user, String path) {
    Address address = Address.parse(node.authority());
    var request = HttpRequest.newBuilder(URI.create(address.forBrowsers() + path));
    user.headers().forEach(request::header);
    if (path.startsWith("api/")) {
      request.POST(BodyPublishers.ofString("{}"));
    }
    try {
      return http.send(request.build(), BodyHandlers.discarding()).statusCode() == 403;
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
