package io.tierlog.benchmark.report;

import io.tierlog.benchmark.run.RunResult;
import io.tierlog.benchmark.run.StepResult;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Draws p99 latency (logarithmic) against the offered rate as SVG, with a line for each verified run. */
public final class LatencyPlot {
    private static final int WIDTH = 760;
    private static final int HEIGHT = 420;
    private static final int LEFT = 70;
    private static final int RIGHT = WIDTH - 170;
    private static final int TOP = 20;
    private static final int BOTTOM = HEIGHT - 50;
    private static final int DECADE_COUNT = 4;
    private static final List<String> COLORS =
            List.of("#d55e00", "#0072b2", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");

    private final XMLStreamWriter writer;
    private final double rateTick;
    private final double maxRate;

    private LatencyPlot(XMLStreamWriter writer, double highestRate) {
        this.writer = writer;
        double magnitude = Math.pow(10, Math.floor(Math.log10(highestRate)));
        rateTick = highestRate / magnitude < 3 ? magnitude / 2 : magnitude;
        maxRate = Math.ceil(highestRate / rateTick) * rateTick;
    }

    public static String renderSvg(List<RunResult> runs) {
        List<RunResult> verifiedRuns =
                runs.stream().filter(RunResult::isVerified).toList();
        StepResult highestStep = verifiedRuns.stream()
                .flatMap(run -> listOpenLoopSteps(run).stream())
                .max(Comparator.comparingDouble(StepResult::offeredRate))
                .orElseThrow(() -> new IllegalArgumentException("A plot needs a verified run with a finite rate"));
        StringWriter output = new StringWriter();
        try {
            new LatencyPlot(XMLOutputFactory.newFactory().createXMLStreamWriter(output), highestStep.offeredRate())
                    .drawPlot(verifiedRuns, highestStep.latencyLimitMs());
        } catch (XMLStreamException e) {
            throw new IllegalStateException("Cannot write the SVG document", e);
        }
        return output + "\n";
    }

    private void drawPlot(List<RunResult> runs, double latencyLimitMs) throws XMLStreamException {
        openElement(
                "svg",
                "xmlns",
                "http://www.w3.org/2000/svg",
                "viewBox",
                "0 0 " + WIDTH + " " + HEIGHT,
                "font-family",
                "sans-serif",
                "font-size",
                12);
        drawShape("rect", "width", WIDTH, "height", HEIGHT, "fill", "white");
        drawAxes(latencyLimitMs);
        int seriesIndex = 0;
        for (Map.Entry<String, List<RunResult>> series : ResultTable.groupRuns(
                        runs, run -> run.system() + ", " + run.workload())
                .entrySet()) {
            String color = COLORS.get(seriesIndex % COLORS.size());
            drawText(RIGHT + 15, TOP + 18 * ++seriesIndex, "start", color, series.getKey());
            for (RunResult run : series.getValue()) {
                drawRun(run, color);
            }
        }
        writer.writeEndElement();
        writer.flush();
    }

    private void drawAxes(double latencyLimitMs) throws XMLStreamException {
        for (int decade = 0; decade <= DECADE_COUNT; decade++) {
            double latencyMs = Math.pow(10, decade);
            drawShape("line", "x1", LEFT, "x2", RIGHT, "y1", getY(latencyMs), "y2", getY(latencyMs), "stroke", "#ddd");
            drawText(LEFT - 8, getY(latencyMs) + 4, "end", "black", ResultTable.formatNumber(latencyMs) + " ms");
        }
        for (int tick = 0; tick <= Math.round(maxRate / rateTick); tick++) {
            drawText(getX(tick * rateTick), BOTTOM + 18, "middle", "black", ResultTable.formatNumber(tick * rateTick));
        }
        drawShape(
                "line",
                "x1",
                LEFT,
                "x2",
                RIGHT,
                "y1",
                getY(latencyLimitMs),
                "y2",
                getY(latencyLimitMs),
                "stroke",
                "#666",
                "stroke-dasharray",
                "5 4");
        drawText(LEFT - 8, getY(latencyLimitMs) + 4, "end", "#666", ResultTable.formatNumber(latencyLimitMs) + " ms");
        drawText(
                (LEFT + RIGHT) / 2,
                HEIGHT - 10,
                "middle",
                "black",
                "p99 produce-to-consume latency against offered records/s");
    }

    private void drawRun(RunResult run, String color) throws XMLStreamException {
        List<String> points = new ArrayList<>();
        for (StepResult step : listOpenLoopSteps(run)) {
            int x = getX(step.offeredRate());
            int y = getY(step.load().latency().p99Ms());
            drawShape("circle", "cx", x, "cy", y, "r", 3, "fill", color);
            points.add(x + "," + y);
        }
        drawShape("polyline", "points", String.join(" ", points), "fill", "none", "stroke", color, "stroke-width", 1.5);
    }

    private static List<StepResult> listOpenLoopSteps(RunResult run) {
        return run.steps().stream()
                .filter(step -> Double.isFinite(step.offeredRate()))
                .sorted(Comparator.comparingDouble(StepResult::offeredRate))
                .toList();
    }

    private int getX(double rate) {
        return (int) (LEFT + (RIGHT - LEFT) * rate / maxRate);
    }

    private static int getY(double latencyMs) {
        return (int) (BOTTOM - (BOTTOM - TOP) * Math.clamp(Math.log10(latencyMs), 0.0, DECADE_COUNT) / DECADE_COUNT);
    }

    private void drawText(int x, int y, String anchor, String color, String text) throws XMLStreamException {
        openElement("text", "x", x, "y", y, "text-anchor", anchor, "fill", color);
        writer.writeCharacters(text);
        writer.writeEndElement();
    }

    private void drawShape(String name, Object... attributes) throws XMLStreamException {
        openElement(name, attributes);
        writer.writeEndElement();
    }

    /** {@code attributes} alternates between names and values. */
    private void openElement(String name, Object... attributes) throws XMLStreamException {
        writer.writeCharacters(name.equals("svg") ? "" : "\n");
        writer.writeStartElement(name);
        for (int index = 0; index < attributes.length; index += 2) {
            writer.writeAttribute(attributes[index].toString(), attributes[index + 1].toString());
        }
    }
}
