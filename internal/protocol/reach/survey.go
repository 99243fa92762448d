package reach

import "time"

const (
	// A survey is large enough to bring surveyAnswers from a network that just meets the
	// requirement, if the memory holds at most mostDilution times that many prefixes.
	surveyAnswers = 80
	mostDilution  = 16
	// Surveys come surveyGap apart. A node earns one in each surveyRefill and saves up to
	// mostSurveys, which adds little to a network that is silent because it is overloaded.
	surveyGap    = 750 * time.Millisecond
	surveyRefill = 10 * time.Second
	mostSurveys  = 10
)

// Survey returns how many extra prefixes to try now, from a memory of this size. It asks for
// none unless a change seems near. The draws alone would come to the same verdict, but later.
func (g *Gate) Survey(now time.Duration, population float64) int {
	if now < g.nextSurvey || g.surveysLeft < 1 || !g.changeSeemsNear() {
		return 0
	}
	g.surveysLeft--
	g.nextSurvey = now + surveyGap
	return int(surveyAnswers * min(population/g.Size.Required(), mostDilution))
}

func (g *Gate) changeSeemsNear() bool {
	required := g.Size.Required()
	switch g.phase {
	case Unproven:
		return g.Meter.seemsEnough(required)
	case Filling:
		return g.Meter.seemsEnough(required) && !g.Meter.bearsOut(required, 0)
	case Serving:
		return !g.Meter.seemsEnough(required)
	default:
		return false
	}
}

func (g *Gate) earnSurveys(elapsed time.Duration) {
	g.surveysLeft = min(g.surveysLeft+elapsed.Seconds()/surveyRefill.Seconds(), mostSurveys)
}
