package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.CONFLICT;
import static org.branchgraph.api.ErrorCode.EXPIRED;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ChangeFields;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ListTokensRequest;
import org.branchgraph.api.ResolveChangeRequest;
import org.branchgraph.api.Tag;
import org.branchgraph.api.Ticket;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.campaign.CatalogModel.Forecast;
import org.branchgraph.sim.campaign.CatalogModel.Settings;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;

/**
 * Changes a few branches, their tags and tokens, one change after another. Copies of each request
 * arrive beside it and long after it, and some requests arrive only after many later ones.
 */
final class LateCopies {
  private static final List<String> NAMES = List.of("late/a", "late/b");
  private static final List<String> TAGS = List.of("x", "y");
  private static final String HOLDER = "late";
  private static final long LATENESS_MILLIS_MAX = 6000;

  private final World world;
  private final SimClient client;
  private final Insistence insistence;
  private final SimBranch main;
  private final boolean undeletes;
  private final CatalogModel model = new CatalogModel();
  private final List<Request<?>> heldBack = new ArrayList<>();
  private final List<Promise<Done>> copies = new ArrayList<>();
  private int tokens;

  /** It undeletes only if retention outlasts the run. */
  LateCopies(World world, SimClient client, SimBranch main, boolean undeletes) {
    this.world = world;
    this.client = client;
    insistence = new Insistence(world, client);
    this.main = main;
    this.undeletes = undeletes;
  }

  void step() {
    if (!heldBack.isEmpty() && world.chance(0.15)) {
      heldBack.remove(world.random().nextInt(heldBack.size())).deliver();
    } else if (world.chance(0.2)) {
      heldBack.add(anyRequest());
    } else {
      anyRequest().deliver();
    }
  }

  /** Lets all copies arrive, and compares. The cluster must be healthy. */
  void finish() {
    heldBack.forEach(Request::deliver);
    Promise.awaitAll(copies);
    compare();
  }

  void compare() {
    Map<String, Settings> found = new TreeMap<>();
    for (BranchInfo info : client.branches()) {
      if (NAMES.contains(info.getName())) {
        List<Tag> tags =
            client.call(BranchesGrpc.getListTagsMethod(), named(info.getRef())).getTagsList();
        found.put(
            info.getName(),
            new Settings(
                info.getExpiresUnixMillis() != 0,
                info.getWritersList(),
                tags.stream().map(Tag::getName).toList()));
      }
    }
    assertThat(found).as("the branches and their settings").isEqualTo(model.settings());
    var all = ListTokensRequest.getDefaultInstance();
    assertThat(client.call(TokensGrpc.getListTokensMethod(), all).getTokensList())
        .extracting(TokenInfo::getUser)
        .filteredOn(HOLDER::equals)
        .hasSize(tokens);
  }

  private Request<?> anyRequest() {
    String name = world.pick(NAMES);
    String tagName = world.pick(TAGS);
    Tag tag = Tag.newBuilder().setBranch(name).setName(tagName).build();
    AlterBranchRequest.Builder alter = AlterBranchRequest.newBuilder().setName(name);
    return switch (world.random().nextInt(undeletes ? 10 : 9)) {
      case 0, 1 ->
          new Request<>(
              BranchesGrpc.getForkMethod(),
              main.forkRequest().addNames(name).build(),
              () -> model.fork(name));
      case 2 ->
          new Request<>(
              BranchesGrpc.getDeleteBranchMethod(), named(name), () -> model.delete(name));
      case 3 -> {
        long ttl = world.chance(0.5) ? 0 : Duration.ofDays(1000).toMillis();
        yield new Request<>(
            BranchesGrpc.getAlterBranchMethod(),
            alter.setTtlMillis(ttl).build(),
            () -> model.setExpiry(name, ttl != 0));
      }
      case 4 -> {
        List<String> writers =
            List.of("admin", "olga", "otto").subList(0, world.random().nextInt(4));
        alter.getWritersBuilder().addAllUsers(writers);
        yield new Request<>(
            BranchesGrpc.getAlterBranchMethod(), alter.build(), () -> model.protect(name, writers));
      }
      case 5, 6 ->
          new Request<>(BranchesGrpc.getCreateTagMethod(), tag, () -> model.tag(name, tagName));
      case 7 ->
          new Request<>(
              BranchesGrpc.getDeleteTagMethod(), tag, () -> model.deleteTag(name, tagName));
      case 8 ->
          new Request<>(
              TokensGrpc.getCreateTokenMethod(),
              CreateTokenRequest.newBuilder().setUser(HOLDER).build(),
              () -> new Forecast(null, 0, () -> tokens++));
      default ->
          new Request<>(
              BranchesGrpc.getUndeleteBranchMethod(), named(name), () -> model.undelete(name));
    };
  }

  private static BranchName named(String name) {
    return BranchName.newBuilder().setName(name).build();
  }

  /** A change that has its ticket. */
  private final class Request<Q> {
    private final MethodDescriptor<Q, ?> method;
    private final Q message;
    private final Supplier<Forecast> forecast;
    private final ResolveChangeRequest question;
    private final int begunIn = model.step();

    Request(MethodDescriptor<Q, ?> method, Q bare, Supplier<Forecast> forecast) {
      this.method = method;
      this.forecast = forecast;
      long id = world.random().nextLong();
      Ticket ticket = insistence.ticket();
      message = ChangeFields.with(bare, id, ticket);
      question =
          ResolveChangeRequest.newBuilder()
              .setRequestId(id)
              .setVersion(ticket.getVersion())
              .build();
    }

    /** Sends it until it is answered, or gives up early and resolves it. */
    void deliver() {
      Forecast expected = forecast.get();
      Promise<Boolean> made = new Promise<>();
      for (int i = world.random().nextInt(4); i > 0; i--) {
        long delay = world.random().nextLong(world.chance(0.5) ? 5 : LATENESS_MILLIS_MAX);
        copies.add(world.start(() -> sendCopy(delay, made)));
      }
      boolean acted;
      if (world.chance(0.2)) {
        world.sleep(world.random().nextLong(10));
        acted = insistence.call(ChangesGrpc.getResolveChangeMethod(), question).getStamp() != 0;
      } else {
        ErrorCode answer = ClientError.codeOf(() -> insistence.call(method, message));
        acted = answer == null;
        // A ticket from a node that lags conflicts without need, and a fault can outlast retention.
        // The only open answer that comes through is a quarantine, which is final for this request.
        if (answer != CONFLICT && !Insistence.isOpen(answer) && (answer != EXPIRED || undeletes)) {
          assertThat(answer).as("the answer to %s", this).isEqualTo(expected.refusal());
        }
      }
      made.complete(acted);
      if (acted) {
        assertThat(expected.refusal()).as("the refusal due to %s", this).isNull();
        assertThat(expected.subjectChangedIn())
            .as("the last change to the subject of %s", this)
            .isLessThanOrEqualTo(begunIn);
        expected.effect().run();
      }
    }

    private void sendCopy(long delayMillis, Promise<Boolean> made) {
      world.sleep(delayMillis);
      ErrorCode answer = ClientError.codeOf(() -> client.callOnce(method, message));
      if (!Insistence.isOpen(answer)) {
        assertThat(answer == null).as("a copy of %s got %s", this, answer).isEqualTo(made.await());
      }
    }

    @Override
    public String toString() {
      return method.getBareMethodName() + " " + message;
    }
  }
}
