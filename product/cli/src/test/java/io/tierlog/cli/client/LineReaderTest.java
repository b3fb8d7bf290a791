package io.tierlog.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE"})
    void refusesWideEncodingBeforeFirstLine(Charset charset) {
        LineReader reader = new LineReader(new ByteArrayInputStream("\uFEFFa\r\nb\r\n".getBytes(charset)));
        assertThatThrownBy(reader::readLine).hasMessageContaining("convert it to UTF-8");
    }

    @Test
    void keepsBytesThatAreNotUtf8() throws IOException {
        LineReader reader = new LineReader(new ByteArrayInputStream(new byte[] {(byte) 0xFC, 0, (byte) 0x85, '\n'}));
        assertThat(reader.readLine().getBytes(LineReader.RAW_BYTES)).containsExactly(0xFC, 0, 0x85);
        assertThat(reader.readLine()).isNull();
    }
}
