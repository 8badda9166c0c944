// Draws each section on a canvas, and redraws only the seats that have changed.

const STATE_LETTERS = ["f", "h", "s", "b"];
const MAX_COLUMN_COUNT = 200;

export class SeatView {
  #container;
  #colors;
  #cellPixels = 1;
  #sectionsJson = "";
  /** The canvas and the position of each seat. */
  #cells = [];
  #states = [];
  #counts = {};

  constructor(container) {
    this.#container = container;
    const style = getComputedStyle(container);
    this.#colors = Object.fromEntries(STATE_LETTERS.map((letter) => [letter, style.getPropertyValue(`--${letter}`)]));
  }

  get seatCount() {
    return this.#cells.length;
  }

  /** Keeps the drawn seats if the sections are unchanged. */
  setSections(sections) {
    const sectionsJson = JSON.stringify(sections);
    if (sectionsJson === this.#sectionsJson) {
      return;
    }
    this.#sectionsJson = sectionsJson;
    const seatCount = sections.reduce((sum, section) => sum + section.seats, 0);
    this.#cellPixels = seatCount > 20_000 ? 4 : seatCount > 2000 ? 8 : 18;
    this.#cells = [];
    this.#states = [];
    this.#counts = Object.fromEntries(STATE_LETTERS.map((letter) => [letter, 0]));
    this.#container.replaceChildren(...sections.map((section) => this.#createFigure(section)));
    this.#showCounts();
  }

  setStates(states) {
    for (let seat = 0; seat < states.length; seat++) {
      this.#drawSeat(seat, states[seat]);
    }
    this.#showCounts();
  }

  applyChange({ seats, state }) {
    seats.forEach((seat) => this.#drawSeat(seat, state[0]));
    this.#showCounts();
  }

  #createFigure(section) {
    const rowLengths = listRowLengths(section);
    const canvas = document.createElement("canvas");
    canvas.width = rowLengths.reduce((left, right) => Math.max(left, right)) * this.#cellPixels;
    canvas.height = rowLengths.length * this.#cellPixels;
    canvas.role = "img";
    canvas.ariaLabel = `The seats of ${section.name}`;
    const context = canvas.getContext("2d");
    rowLengths.forEach((length, row) => {
      for (let column = 0; column < length; column++) {
        this.#cells.push({ context, row, column });
      }
    });
    const caption = document.createElement("figcaption");
    caption.textContent = section.name;
    const figure = document.createElement("figure");
    figure.append(caption, canvas);
    return figure;
  }

  #drawSeat(seat, letter) {
    const cell = this.#cells[seat];
    const previous = this.#states[seat];
    if (cell && letter !== previous) {
      if (previous) {
        this.#counts[previous]--;
      }
      this.#counts[letter]++;
      this.#states[seat] = letter;
      const size = this.#cellPixels;
      cell.context.fillStyle = this.#colors[letter];
      cell.context.fillRect(cell.column * size, cell.row * size, size - 1, size - 1);
    }
  }

  #showCounts() {
    for (const letter of STATE_LETTERS) {
      document.getElementById(`count-${letter}`).textContent = this.#counts[letter].toLocaleString("en");
    }
  }
}

/** A section without rows, or with very long ones, is wrapped. */
function listRowLengths(section) {
  if (section.rows) {
    return section.rows.map((row) => row.seats);
  }
  const length =
    section.row_length > 0 && section.row_length <= MAX_COLUMN_COUNT
      ? section.row_length
      : Math.ceil(Math.sqrt(2 * section.seats));
  return Array.from({ length: Math.ceil(section.seats / length) }, (_, row) =>
    Math.min(length, section.seats - row * length),
  );
}
