// Time series and the cutover's timeline, as SVG.

import { createEmptyNote } from "./components.js";
import { createElement, createSVGElement } from "./dom.js";
import { formatMilliseconds, formatTime, toNumber } from "./format.js";

const plot = { width: 420, height: 140, left: 56, right: 414, top: 10, bottom: 118 };

export const roundUpDecimal = (value) => {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 10].map((factor) => factor * magnitude).find((limit) => limit >= value);
};

export const roundUpBinary = (value) => 2 ** Math.ceil(Math.log2(value));

// series is {title, field, className, formatValue, roundUp}; field names a ProgressSample field.
export function createTimeSeries(series, samples) {
  const content = samples.length < 2 ? createEmptyNote("No samples.") : createPlot(series, samples);
  return createElement("figure", { class: `chart ${series.className}` }, createElement("figcaption", {}, series.title), content);
}

function createPlot(series, samples) {
  const times = samples.map((sample) => Date.parse(sample.time));
  const values = samples.map((sample) => toNumber(sample[series.field]));
  const maxValue = series.roundUp(Math.max(...values, 2));
  const getX = (time) => plot.left + ((plot.right - plot.left) * (time - times[0])) / (times.at(-1) - times[0] || 1);
  const getY = (value) => plot.bottom - ((plot.bottom - plot.top) * value) / maxValue;
  const points = values.map((value, index) => `${getX(times[index]).toFixed(1)},${getY(value).toFixed(1)}`).join(" ");
  const label = `${series.title}, now ${series.formatValue(values.at(-1))}`;
  return createSVGElement("svg", { viewBox: `0 0 ${plot.width} ${plot.height}`, role: "img", "aria-label": label },
    [0, maxValue / 2, maxValue].map((value) => [
      createSVGElement("line", { class: "grid", x1: plot.left, x2: plot.right, y1: getY(value), y2: getY(value) }),
      createSVGElement("text", { x: plot.left - 8, y: getY(value) + 4, "text-anchor": "end" }, series.formatValue(value)),
    ]),
    createSVGElement("polygon", { points: `${plot.left},${plot.bottom} ${points} ${plot.right},${plot.bottom}` }),
    createSVGElement("polyline", { points }),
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
