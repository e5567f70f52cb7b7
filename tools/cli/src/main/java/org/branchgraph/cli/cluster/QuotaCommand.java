package org.branchgraph.cli.cluster;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.api.UserQuota;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.ProtoJson;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The {@code quota} commands. */
@Command(
    name = "quota",
    description = "Limit the branches that users own, and what those store. For admins.",
    subcommands = {QuotaCommand.Change.class, QuotaCommand.ListAll.class})
public final class QuotaCommand {
  /** Reads a number with an optional unit, and "none" as -1. */
  static final class Limit implements ITypeConverter<Long> {
    private static final Pattern AMOUNT =
        Pattern.compile("(\\d{1,18}(?:\\.\\d+)?) ?(?:([KMGT])(I?))?B?");

    @Override
    public Long convert(String text) {
      Matcher parts = AMOUNT.matcher(Ascii.toUpperCase(text));
      if (text.equals("none")) {
        return -1L;
      } else if (!parts.matches()) {
        throw new TypeConversionException(
            "'%s' is no limit; write it like 200, 500MB, 10GiB or none".formatted(text));
      }
      int power = parts.group(2) == null ? 0 : 1 + "KMGT".indexOf(parts.group(2));
      return (long)
          (Double.parseDouble(parts.group(1))
              * Math.pow("I".equals(parts.group(3)) ? 1024 : 1000, power));
    }
  }

  @Command(
      name = "set",
      description = "Set a user's limits. Those not given stay, and `none` removes one.")
  static final class Change extends ClientCommand {
    @Parameters(paramLabel = "USER", arity = "0..1", description = "The user.")
    private String user = "";

    @Option(names = "--default", description = "For all users without a limit of their own.")
    private boolean forAll;

    @Option(
        names = "--branches",
        paramLabel = "N",
        converter = Limit.class,
        description = "How many branches the user may own.")
    private Optional<Long> branches = Optional.empty();

    @Option(
        names = "--bytes",
        paramLabel = "SIZE",
        converter = Limit.class,
        description = "What those may store, such as 10GiB.")
    private Optional<Long> bytes = Optional.empty();

    @Override
    public void checkOptions() {
      if (forAll != user.isEmpty()) {
        throw new Failure("give either a user or --default");
      }
    }

    @Override
    public void run(Database db) {
      SetQuotaRequest.Builder request = SetQuotaRequest.newBuilder().setUser(user);
      branches.ifPresent(request::setBranches);
      bytes.ifPresent(request::setBytes);
      db.setQuota(request.build());
      output.result(
          Map.of("user", user),
          forAll ? "Set the default quota." : "Set the quota of " + user + ".");
    }
  }

  @Command(name = "list", description = "List the users' limits, and what they have used.")
  static final class ListAll extends ClientCommand {
    @Override
    public void run(Database db) {
      List<UserQuota> quotas = db.quotas();
      var table = new TextTable("USER", "BRANCHES", "OF", "DATA", "OF");
      for (UserQuota each : quotas) {
        boolean isDefault = each.getUser().isEmpty();
        table.row(
            isDefault ? "(default)" : each.getUser(),
            isDefault ? "" : each.getBranchesUsed(),
            each.hasBranches() ? each.getBranches() : "-",
            isDefault ? "" : Words.size(each.getBytesUsed()),
            each.hasBytes() ? Words.size(each.getBytes()) : "-");
      }
      output.result(Map.of("quotas", Lists.transform(quotas, ProtoJson::of)), table.toString());
    }
  }
}
