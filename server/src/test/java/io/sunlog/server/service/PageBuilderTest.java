package io.sunlog.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.AppliedEntry.Disposition;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.server.translation.FeedTranslator;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageBuilderTest {
  @Test
  void entryThatWouldExceedThePageSizeStartsTheNextPage() throws IOException {
    byte[] command = CommandCodec.encodeCommand(new Command.AppendRecord(new byte[65_536]));
    Payload payload = new Payload.ClientCommand(new ClientId(1, 2), 1, 0, command);
    byte[] result = ResultCodec.encodeResult(new Result.Done());
    PageBuilder page =
        new PageBuilder(
            ReadLogRequest.newBuilder().setLimit(100).build(),
            1,
            new FeedTranslator("cluster", new Membership(List.of(new Membership.Member("a", "r")))),
            PageBuilder.TARGET_PAGE_BYTES);

    page.addRecords(
        IntStream.rangeClosed(1, 40)
            .mapToObj(
                index ->
                    new AppliedEntry(
                        LogEntry.create(index, 1, 0, payload), Disposition.EXECUTED, result))
            .toList());

    assertThat(page.isFull()).isTrue();
    assertThat(page.getEntryCount()).isEqualTo(31);
    assertThat(page.getNextIndex()).isEqualTo(32);
  }
}
