// Time series and the cutover's timeline, as SVG.

import { createEmptyNote, unknownValue } from "./components.js";
import { createElement, createSVGElement } from "./dom.js";
import { formatMilliseconds, formatTime, toNumber } from "./format.js";

const plot = { width: 420, height: 140, left: 72, right: 414, top: 10, bottom: 118 };

export const roundUpDecimal = (value) => {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 10].map((factor) => factor * magnitude).find((limit) => limit >= value);
};

export const roundUpBinary = (value) => 2 ** Math.ceil(Math.log2(value));

// series is {title, getValue, className, formatValue, roundUp}. getValue takes a ProgressSample, and returns undefined if the value is unknown.
export function createTimeSeries(series, samples) {
  const content = samples.length < 2 || samples.every((sample) => series.getValue(sample) === undefined) ? createEmptyNote("No samples.") : createPlot(series, samples);
  return createElement("figure", { class: `chart ${series.className}` }, createElement("figcaption", {}, series.title), content);
}

function createPlot(series, samples) {
  const times = samples.map((sample) => Date.parse(sample.time));
  const values = samples.map(series.getValue);
  const maxValue = series.roundUp(Math.max(...values.map(toNumber), 2));
  const getX = (time) => plot.left + ((plot.right - plot.left) * (time - times[0])) / (times.at(-1) - times[0] || 1);
  const getY = (value) => plot.bottom - ((plot.bottom - plot.top) * value) / maxValue;
  // An unknown value leaves a gap between two segments.
  const segments = [[]];
  values.forEach((value, index) => (value === undefined ? segments.push([]) : segments.at(-1).push([getX(times[index]).toFixed(1), getY(value).toFixed(1)])));
  const label = `${series.title}, now ${values.at(-1) === undefined ? unknownValue : series.formatValue(values.at(-1))}`;
  return createSVGElement("svg", { viewBox: `0 0 ${plot.width} ${plot.height}`, role: "img", "aria-label": label },
    [0, maxValue / 2, maxValue].map((value) => [
      createSVGElement("line", { class: "grid", x1: plot.left, x2: plot.right, y1: getY(value), y2: getY(value) }),
      createSVGElement("text", { x: plot.left - 8, y: getY(value) + 4, "text-anchor": "end" }, series.formatValue(value)),
    ]),
    segments.filter((points) => points.length > 0).map((points) => [
      createSVGElement("polygon", { points: [[points[0][0], plot.bottom], ...points, [points.at(-1)[0], plot.bottom]].join(" ") }),
      createSVGElement("polyline", { points: [points[0], ...points].join(" ") }),
    ]),
    createSVGElement("text", { x: plot.left, y: plot.height - 4 }, formatTime(times[0])),
    createSVGElement("text", { x: plot.right, y: plot.height - 4, "text-anchor": "end" }, formatTime(times.at(-1))));
}

const cutoverSteps = ["prepare", "freeze", "drain", "seal", "commit", "activate"];

// Shows the steps of one CutoverAttempt on a common time axis.
export function createTimeline(attempt) {
  const steps = cutoverSteps.map((name) => ({ name, duration: toNumber(attempt.timeline?.[`${name}Ms`]) }));
  const totalDuration = steps.reduce((sum, step) => sum + step.duration, 0);
  const formatPercent = (duration) => `${(100 * duration) / totalDuration}%`;
  let offset = 0;
  const createSegment = (step) => {
    const x = formatPercent(offset);
    offset += step.duration;
    return createSVGElement("rect", { class: `step-${step.name}`, x, width: formatPercent(step.duration), height: "100%" });
  };
  return createElement("div", { class: "attempt" },
    createElement("div", { class: "title-row" },
      createElement("strong", {}, `Attempt ${attempt.attempt}`),
      createElement("span", { class: "muted" }, formatTime(attempt.time),
        attempt.timeline?.pauseMs ? ` · writes paused for ${formatMilliseconds(attempt.timeline.pauseMs)}` : ""),
      createElement("span", { class: `badge ${attempt.committed ? "moved" : "aborted"}` }, attempt.committed ? "committed" : "aborted")),
    totalDuration > 0 && [
      createSVGElement("svg", { class: "timeline", "aria-hidden": "true" }, steps.map(createSegment)),
      createElement("ul", { class: "legend" }, steps.map((step) =>
        createElement("li", { class: `step-${step.name}` }, step.name, " ", createElement("strong", {}, formatMilliseconds(step.duration))))),
    ],
    attempt.error && createElement("p", { class: "muted" }, attempt.error));
}
