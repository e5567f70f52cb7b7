package org.branchgraph.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ListTokensRequest;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenList;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.ProtoJson;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.client.Database;
import org.branchgraph.server.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code token} commands. */
@Command(
    name = "token",
    description = "Give users access, and take it away. For admins.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Revoke.class
    })
public final class TokenCommand {
  @Command(name = "create", description = "Make a token. Its secret cannot be shown again.")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "USER", description = "For a partner, the name that it syncs --as.")
    private String user;

    @Option(names = "--role", required = true, description = "reader, writer, admin or partner.")
    private TokenRole role;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "Write a client.json for the user, instead of printing the secret.")
    private @Nullable Path file;

    @Override
    public void run(Database db) throws IOException {
      if (file != null
          && (Files.exists(file) || !Files.isWritable(file.toAbsolutePath().getParent()))) {
        throw new Failure("cannot create " + file + "; name a new file in a folder that exists");
      }
      var request = CreateTokenRequest.newBuilder().setUser(user).setRole(role);

      TokenInfo token = db.call(TokensGrpc.getCreateTokenMethod(), request.build());
      if (file == null) {
        output.result(ProtoJson.of(token), token.getSecret());
        return;
      }
      Credentials.writeClientJson(file, db.config().nodes(), token.getSecret(), db.config().ca());
      output.result(
          ProtoJson.of(token.toBuilder().clearSecret().build()),
          "Wrote token %s to %s. Give that file to %s.".formatted(token.getId(), file, user));
    }
  }

  @Command(name = "list", description = "List the tokens, oldest first.")
  static final class ListAll extends ClientCommand {
    @Override
    public void run(Database db) {
      TokenList tokens =
          db.call(TokensGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance());
      var table = new TextTable("ID", "USER", "ROLE", "CREATED", "STATE");
      for (TokenInfo token : tokens.getTokensList()) {
        table.row(
            token.getId(),
            token.getUser(),
            token.getRole().name().toLowerCase(Locale.ROOT),
            Instant.ofEpochSecond(token.getCreatedUnixMillis() / 1000),
            token.getRevoked() ? "revoked" : "good");
      }
      output.result(ProtoJson.of(tokens), table.toString());
    }
  }

  @Command(name = "revoke", description = "Revoke a token, and end its open transactions.")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "As `token list` shows it.")
    private String id;

    @Override
    public void run(Database db) {
      var request = RevokeTokenRequest.newBuilder().setId(id);
      TokenInfo token = db.call(TokensGrpc.getRevokeTokenMethod(), request.build());
      String retired =
          token.getRetiredUnheardCount() == 0
              ? ""
              : " These retired nodes have not heard: %s."
                  .formatted(String.join(", ", token.getRetiredUnheardList()));
      output.result(
          ProtoJson.of(token), "Revoked token %s of %s.%s".formatted(id, token.getUser(), retired));
    }
  }
}
